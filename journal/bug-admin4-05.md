# admin4-05: during an upgrade, a restore or rebuild gave up retained copies without `--write-off`

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRecentDrainCountsAsRetainedCopiesBeforeTheyAreCounted` (internal/control)
- Cost: before cluster version 3, losing a standby within the retention period of its last drain needs `--write-off`, even if the drain superseded nothing

Every node but the witness had been upgraded from 1.1.0. The standby lost its disks, both commands exited with 0, and none of its 12 retained copies could be restored.

The counts of [operator-09](bug-operator-09.md) are recorded only from cluster version 3, and without them the commands assumed none.

They now assume that every drain within the retention period left copies, unless the surviving replica has completed it.
