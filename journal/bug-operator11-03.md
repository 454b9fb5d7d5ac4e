# operator11-03: the merge of an earlier shard restore deletes the replicas of a forced cluster

- Class: LOSS
- State: open
- Found by: independent test of the operator's tools
- Test: `TestMergeOfAnEarlierShardRestoreKeepsTheWritesOfTheForcedCluster` (test/simulation)
- Cost: none
- Known issue: If a cluster is forced on backups from before one of its shard restores, the return of the other cluster deletes those shards with every write since the forced failover.

Cluster b was forced on such backups, and acknowledged 40 uploads. When a and the witness returned, every node of b discarded its replicas. After the `shard restore --write-off` that this requires,
all 40 objects were missing, in 3 of 3 runs. Without the earlier restore none was. The forced failover asks only about a later rebuild, change of members or forced failover.

**Cause.** `mergeShard` takes the replaced group's restore if its incarnation is higher, even for a cluster that has been promoted since. `mergeCluster` checks `hasBeenPromotedSince` only for a rebuild.
`convergeReplica` then discards every replica of the lower incarnation, because a finished restore has no seed.
