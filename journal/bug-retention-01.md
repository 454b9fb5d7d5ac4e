# retention-01: an upload that followed a purge got no retained copy

- Class: LOSS
- State: fixed
- Found by: an independent test of retained copies
- Test: `TestUploadAfterPurgeGetsAnEntryOfItsOwnEpoch` in `internal/shard`
- Cost: a write names its cluster version (1 byte). While an older epoch has queued entries, a write to a dirty key reads one more row. The fix is in force from cluster version 3

A key was uploaded in epoch 1, purged and uploaded again in epoch 3, and overwritten in epoch 4, all with the link cut. 10 of 10 uploads of epoch 3 could not be restored.

**Cause.** A write got a dirty entry of its own epoch only if the record had no version of that epoch. A prefix tombstone gives it one without adding an entry,
so the upload coalesced into the entry of epoch 1, under which nothing of epoch 3 is retained.

**Fix.** `canCoalesceInto` reads the epoch of the entry itself. It covers every user's write, so purges and parts get an entry per epoch too.

**Rerun.** 0 of 10 are lost.
