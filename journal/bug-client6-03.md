# client6-03: an unshipped `restic prune` damages a later backup

- Class: LOSS
- State: fixed: prevented in a strict bucket, and otherwise repaired by `drain undo`
- Found by: an independent test of the clients
- Test: `TestUndoRestoresWhatAnUnshippedGarbageCollectionDeleted`, `TestStrictBucketShowsNoPackThatAnUnshippedPruneDeleted` (test/simulation), `TestUndoRepairsAResticRepository` (test/interop)
- Cost: as for [client5-03](bug-client5-03.md)

`restic forget --prune` ran on the primary while the link was cut. After the failover, `restic backup` found the old packs and uploaded none. The drain then applied the deletes, and the new snapshot could not be restored.

**Cause.** As in client5-03, the new primary cannot know the unshipped changes, and a reference inside a body means nothing to it. The backup never wrote the deleted keys, so nothing superseded the deletes.

**Fix.** A [strict bucket](strict-buckets.md) refuses the backup's reads. In any other, the merge of each delete leaves a [held copy](held-copies.md) on the new primary, and `drain undo` restores it.
The old primary deleted the packs before the failover and holds nothing, so this case has copies in one cluster only.

Cancelling a drained delete of a key that was read or listed since was rejected: it would undo acknowledged deletes without anybody's decision.

**Limit.** Somebody must run the undo before the copies expire, are evicted for lack of space, or are lost with that cluster's disks.
