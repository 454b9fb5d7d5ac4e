# recovery-01: after a forced failover, a cluster on old or empty disks counts as complete

- Class: WRONG
- State: fixed
- Found by: an independent test of recovery
- Test: `TestForcedFailoverKeepsTheWatermarks` (internal/control/coordinator)
- Cost: a control replica writes and syncs a record for each new commit index

A cluster that returned on a backup or on empty disks was promoted, and answered 404 for up to 60 of 60 shipped objects.

**Cause.** The watermarks are beside the configuration, and the new control group started from the configuration alone.

**Fix.** `failover --force` collects the watermarks from the survivor's control replicas, and the first leader logs them before the seed. A returning voter hands over its own with its next renewal.
Each shard of a primary that has served also gets the lowest possible watermark, so its empty replicas are no new group even if the survivor has no control replica.

**What failed.** The test for old disks still failed at first: a restarted replica without a leader did not apply its last entry, because a commit index alone was not stored. Control replicas now store it.

**Result.** In the default case the promotion is refused and the epoch stays undrained. The variant in which the forced cluster itself is old remains open as [recovery-01-survivor](bug-recovery-01-survivor.md).
