# fix19-01: after the rise to cluster version 3, a restore gave up copies that were never counted

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for admin4-05
- Test: `TestRecentDrainCountsAsRetainedCopiesBeforeTheyAreCounted` (internal/control)
- Cost: one flag in the control state, and one command for each cluster after its first drain

The standby lost its disks at cluster version 2, and the version then rose to 3. `shard restore` needed no `--write-off`, and all 12 retained copies were lost.

The check of [admin4-05](bug-admin4-05.md) ended with the rise, but the lost shards had never reported a count, and a missing count meant zero.

The control group now records that every shard of a cluster has reported, and the check applies until then.
