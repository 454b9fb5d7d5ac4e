# operator11-03: the merge of an earlier shard restore deletes the replicas of a forced cluster

- Class: LOSS
- State: fixed
- Found by: independent test of the operator's tools
- Test: `TestMergeOfAnEarlierShardRestoreKeepsTheWritesOfTheForcedCluster` (test/simulation)
- Cost: a move or a restore that followed the backups is not merged, so the placement of the backups holds until it is planned again

Cluster b was forced on such backups, and acknowledged 40 uploads. When a and the witness returned, every node of b discarded its replicas. After the `shard restore --write-off` that this requires,
all 40 objects were missing, in 3 of 3 runs. Without the earlier restore none was. The forced failover asks only about a later rebuild, change of members or forced failover.

**Cause.** `mergeShard` takes the replaced group's restore if its incarnation is higher, even for a cluster that has been promoted since. `mergeCluster` checks `hasBeenPromotedSince` only for a rebuild.
`convergeReplica` then discards every replica of the lower incarnation, because a finished restore has no seed.

**Fix.** The forced failover records each shard that it promotes on a quorum of restored replicas. From cluster version 5, the merge takes neither the restore nor the placement of such a shard from an earlier state.

**Rejected.** `hasBeenPromotedSince` alone would also cover a shard that had no quorum in the forced cluster, because a restore had moved it to absent nodes. Those would drop its only replicas at their return.

**Limit.** A snapshot that starts without `--restored` is not recorded.

**Independent test.** The original case passes, and no object was missing after the merge of an earlier shard restore or of added nodes, after restarts, or after a further shard restore.
