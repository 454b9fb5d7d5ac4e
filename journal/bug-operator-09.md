# operator-09: `shard restore` and `rebuild` gave up retained copies without `--write-off`

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRestoreWithoutWriteOffKeepsRetainedCopies` (test/simulation)
- Cost: a standby that has lost retained copies is restored or rebuilt only with `--write-off`; the control state has two more fields, from cluster version 3

After a standby lost its disks, both commands exited with 0, none of its 12 retained copies could be restored, and `drain-report --list` printed nothing.

Retained copies and drain lists exist in one cluster only, and the commands considered only undrained epochs.

The control group now records how many copies each shard of the standby retains, before it records the drain. A restore whose seed has fewer, and a rebuild
(`TestRebuildGivesUpRetainedCopiesOnlyWithAWriteOff`), need `--write-off`. `drain-report` names the shards that lost their results; see [recovery-08](bug-recovery-08.md).
The chaos runs and the simulated procedures pass `--write-off` after this refusal, and after no other.

Its script requires both commands to succeed, so it now stops at their refusal. With `--write-off` added to the restore, `drain-report` said that 4 of 4 shards had lost their results.
