# client5-03: `restic prune` before the drain destroys an acknowledged backup

- Class: LOSS
- State: fixed: prevented in a strict bucket, and otherwise repaired by `drain undo`
- Found by: an independent test of the clients
- Test: `TestUndoRestoresTheTargetOfAnUnshippedReference`, `TestStrictBucketListsNoPackWithoutItsUnshippedReference` (test/simulation), `TestUndoRepairsAResticRepository` (test/interop)
- Cost: one row for each older object that is removed around a failover, and its erasure waits for the end of the retention

The link was cut just before a backup ended, so its first packs shipped and its index did not. After the failover, `restic unlock` and `restic prune` deleted 5 packs as unreferenced. The drain then delivered a snapshot that could not be restored.

**Cause.** Listings lack the unshipped keys until the drain ends. The store lost no write: each pack was removed by a later acknowledged delete.
The new primary cannot know the unshipped keys, and a reference inside a body means nothing to it.

**Fix.** A [strict bucket](strict-buckets.md) refuses the listing. In any other, the prune still damages the repository, but both clusters keep [held copies](held-copies.md) of the packs.
With restic 0.18.1, `check --read-data` fails after the drain and passes after `drain undo`, in a versioned bucket too.

**Limit.** Somebody must run the undo before the copies expire, or are evicted from both clusters for lack of space.
