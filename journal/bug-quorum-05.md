# quorum-05: a node that accepts no connection keeps every vote from returning

- Class: HANG
- State: fixed
- Found by: an independent test on real processes
- Test: `TestVotesReturnBesideANodeThatAcceptsNoConnection` (test/simulation), `TestLearnerThatStaysSilentHoldsUpNoOtherVote` (internal/control/coordinator)
- Cost: the probes of [link-monitor.md](link-monitor.md)

After the return of b, b1 could connect to its peers but accepted no connection. No vote returned to b, and the next failover needed `--force`.

**Cause.** b1 renewed its lease, so the coordinator chose it as a voter. The voters change in one joint configuration, which waited for b1.

**Fix.** A node gains a vote or a replica only if the control leader can call it too, and is repaired after the delay if it cannot.
A learner that can be called but stays silent in Raft for 10 s is left out for 30 s. `node list` and `status` show Raft's voters.

**Rejected without a trial.** Repairing every replica that is silent in Raft would also destroy a replica that has stopped because it holds the only copy of committed writes. So only the network decides.

**Independent test.** A standby or a witness that accepted no connection lost its votes after the repair delay, and had them again within 3 s of the repair.
