# history-05: a delayed self-copy loses a key edit that arrives already overwritten

- Class: SECURITY
- State: fixed
- Found by: a review of the fix of history-04
- Test: `TestDelayedSelfCopyInheritsAKeyEditThatArrivesOverwritten` (internal/shard)
- Cost: during a drain, the first write of an epoch to each register of a version from two or more epochs ago adds a backlog entry

This is [history-04](bug-history-04.md) with a source that is stable and shows no key edit when the new primary overwrites it, so the write took no snapshot. The key edit then arrived
without the copy, in an offer that was read before it, and was collected before the copy arrived. The copy stayed public on one cluster. It was reproduced on shards only.

The same happened if the write removed the source. That took a snapshot, but a stable key edit was merged only into the snapshots of versions that still existed.

During a drain, every write to a version that the peer may have copied now takes a snapshot. It keeps the MD5 and the kind of upload, so a key edit reaches it without the version.
[fix15-04](bug-fix15-04.md) keeps the added snapshots out of other merges.
