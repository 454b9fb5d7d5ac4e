# drain-01: a superseded unshipped upload got no retained copy

- Class: LOSS
- State: fixed
- Found by: an independent test of the drain
- Test: `TestFirstDeferredIsTheOldestChangeOfABatch` in `internal/replication`
- Cost: none

With backlogs of two epochs, 12 of 12 large uploads that the new primary overwrote could not be restored.

**Cause.** `Acknowledge.FirstDeferred` was the version of the first entry in `Deferred`, but that list is not in queue order: entries that need no answer
precede those for which the peer asked for content. The shard then took older deferred changes for shipped, and kept no copy when a merge overwrote them.

**Fix.** `Acknowledge.AddDeferred` keeps the minimum. The command's effect is unchanged, so the fix needs no cluster version.

**Rerun.** 0 of 12 uploads are lost.
