# fencing-13: two primaries after a forced failover, and an earlier upload undoes a later delete

- Class: WRONG
- State: open
- Found by: an independent test of fencing
- Test: `TestDeleteOnAnUnfencedOldPrimaryIsNotUndone`, `TestDeleteAfterTheSecondOfTwoForcedFailoversIsNotUndone` (internal/tools/simulation)
- Cost: none
- Known issue: After `failover --force`, an earlier write on one cluster can supersede a later write or delete on the other. It takes either an old primary that holds the control votes and is restarted while cut off, or forcing both clusters in turn before they have met.

**Fixed parts.** A node that has once seen the new group never resumes the old one ([fencing-02](bug-fencing-02.md)). A restarted control group needs four of five voters, so while the forced cluster
holds its two votes the old primary stays fenced: the default case now gets 503 for its delete, and ends there.

**The old primary restarts behind a cut, with the votes.** What it observes is the same as in a power failure during a long outage of the standby, after which it must serve. No protocol can tell the two apart.
Only the operator's promise in `--confirm-stopped` excludes it.

**Both clusters are forced.** Neither exchanges a message with the other or with the witness, so each has the same state in both orders of the two commands, and any rule picks the wrong winner in one of them.
Only wall clocks could order the two, and the order of writes does not rely on them.
