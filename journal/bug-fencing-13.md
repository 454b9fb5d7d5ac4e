# fencing-13: two primaries after a forced failover, and an earlier upload undoes a later delete

- Class: WRONG
- State: outside the fault model
- Found by: an independent test of fencing
- Test: `TestDeleteOnAnUnfencedOldPrimaryIsNotUndone`, `TestDeleteAfterTheSecondOfTwoForcedFailoversIsNotUndone`, `TestUnorderedForcedFailoversAreReportedWithTheSupersededWrites`, `TestWritesOfAPrimaryThatRestartsBesideARunningWitnessDrainOrAreReported` (test/simulation)
- Cost: one command if the primary and the witness both restart while the standby is down, or if a forced cluster restarts alone
- Known issue: If both clusters are forced in turn before they have met, and the second command lacks `--after-generation`, an earlier write on one can supersede a later write or delete on the other. `status` then reports `BothClustersForced`, and the drain report lists those changes. The same order can result, without that report, if the old primary holds the control votes and restarts while cut off from the forced cluster's nodes, beside a witness that has kept running or a node of that cluster which missed the command.

**The old primary restarts behind a cut, with the votes: fixed if the witness was stopped too.** What it observes is the same as in a power failure during a long outage of the standby.
It used to serve in both, and now serves in neither: a restarted control voter leads only after a node of each cluster, or one that has kept running, has answered. The delete gets 503 and has no effect.

**Both clusters are forced: impossible, and reported.** Neither exchanges a message with the other or with the witness, so each has the same state in both orders of the two commands, and any rule picks the wrong winner in one of them.
Only wall clocks could order the two, and the order of writes does not rely on them. The operator can be that message: the first command prints its generation, and `--after-generation` places the second above it.

See [operator-steps](operator-steps.md).
