# fix6-02-old-file: with a file from before the witness's replacement, a backup drains as complete

- Class: LOSS
- State: outside the fault model
- Found by: a review of the fix for fix6-02
- Test: `TestForcedFailoverWithAFileFromBeforeTheReplacementOfTheWitnessShowsTheOldState` (internal/control/coordinator), `TestEpochOfAClusterOnRestoredDisksEndsOnlyByAWriteOff`, `TestReturningDiskIsReportedAfterItsEpochDrainedFromSnapshots` (test/simulation)
- Cost: after a restart of every reachable node, `failover --force` is run twice
- Known issue: If the witness is replaced while a cluster is down, and that cluster is forced with a configuration file from before the replacement, the command prints the old witness and the date of that state. If the operator accepts it, and the old witness and the other cluster return on block snapshots from before it too, without `--restored`, the later unshipped writes are lost and their epoch counts as drained.

This is the remainder of [fix6-02](bug-fix6-02.md). No running node and no file names the new witness, so every message is the same as in a run without the replacement and without the later writes. That run must drain.

**Detection.** The forced cluster has restarted, so the command refuses until the operator accepts the date and the members of its state. See [operator-steps](operator-steps.md).

**Restored files and `--restored`.** Watermarks that crossed a forced failover [verify no restored cluster](restored-disks.md#the-epochs-of-a-restored-cluster). Its epoch ends only by `shard restore --write-off`, as `abandoned`.
After a drain from block snapshots, `status` names a node that returns on its current disk.
