# votes7-01: no rebuild after the witness stopped together with the lost cluster

- Class: HANG
- State: fixed
- Found by: an independent test of the control votes, with seed 100 of `TestSeededProcedures`
- Test: `TestStatusNamesTheForcedFailoverIfTheWitnessStoppedTogetherWithACluster` and that seed (test/simulation)
- Cost: none

`rebuild` failed with "the control group has no reachable leader" after every fault had ended. Release 1.2.0 fails the same seed in the same way.

The seed destroys the standby, and crashes the witness 59 ms later for 1.7 s. The primary's last absence report still lists both as active, and they form a quorum.
The primary cannot tell that from a history in which they promoted the standby and the witness was then rolled back, so it does not confirm the witness.
That is the [two-fault limit](../docs/replicas.md#the-two-fault-limit), and waiting is right. But `status` only said to start the destroyed nodes. It now names the forced failover too.

The test was wrong to expect a rebuild without that command. It now forces the primary if the rebuild finds no leader after every fault has ended, the witness crashed within a second of the loss, and `status`
names the command. Every other run must succeed without it, as before. Delaying the faults would also have passed, but would have left this case untested.
