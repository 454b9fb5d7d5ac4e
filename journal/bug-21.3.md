# 21.3: A damaged, uncommitted entry destroys the previous content

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestUncommittedEntryWithoutIntactCopyIsDiscardedAfterEveryReplicaRestarts` (internal/multiraft)
- Cost: a shard with such an entry waits for an absent voter that could tell whether it committed

An overwrite reached only the leader, where its body was damaged. After a restart it committed, and the previous content was gone.

The vote floor let only the replica with the longest log win. That replica now reports a shorter log once every peer lacks the entry, so another leader overwrites it.
It leads only if a watermark or a quorum has the entry. `shard restore` truncates the log before an entry of unknown outcome.

The case passes on real processes: all 4 expectations hold.
