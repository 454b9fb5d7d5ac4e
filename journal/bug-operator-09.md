# operator-09: `shard restore` and `rebuild` give up retained copies without `--write-off`

- Class: LOSS
- State: open
- Found by: an independent test of the operator's tools
- Test: `TestRestoreWithoutWriteOffKeepsRetainedCopies` (internal/tools/simulation)
- Cost: none
- Known issue: `rebuild`, and `shard restore` without a current replica, lose that cluster's retained copies and drain lists without asking for `--write-off`. `drain-report` then shows an empty list without a warning.

After a standby lost its disks, both commands exited with 0, none of its 12 retained copies could be restored, and `drain-report --list` printed nothing.

Retained copies and drain lists exist in one cluster only, and the commands consider only undrained epochs. No fix was attempted, for lack of time.
The control group must record which shards retain copies, so that it can refuse while their disks are unreachable, and `drain-report` must report the loss.
