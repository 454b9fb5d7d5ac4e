# quorum-01: a crash-looping node prevents failover and repair

- Class: HANG
- State: fixed
- Found by: an independent test of partial failures on real processes
- Test: `TestCrashLoopOfThePreferredControlLeaderDoesNotPreventAFailover`, `TestRepairDelaySpansControlLeaders` (internal/control/coordinator), `TestCrashingNodeEarnsLeadershipByStayingUp` (internal/multiraft)
- Cost: a node that crashes twice within 10 minutes leads nothing by preference for 10 s or more; a new control leader keeps its leadership for 3 s; a voter's renewal carries the evidence

With cluster a down and a0 restarting every 6 s, b was not promoted in 120 s. One crash of a0 in each repair delay stopped every repair.

**Cause.** a0 got the control leadership at each start, and each new leader began the failure detector and the repair delay at zero.

**Fix.**

- The leader sends its evidence to the voters with each renewal: how long each node has failed, the time since each cluster's outage, and the detector's counts.
  A new leader continues from the last that it received, unless that is 15 s old. It acts on it only after 1.5 s of its own, in which any report clears it.
- Peers count a node's starts by the nonces of its probes. From the second crash in a row, the node is on probation for 10 s, doubling up to 10 minutes.
- A control leader yields to the preferred one only after 3 s, so every cycle of a flapping node has a leader that can decide.
- A node's failure is dated from the first view that finds it, so a pause of the leader no longer counts toward the repair delay.

**Rejected without a trial.** Dates in the control log would need the clocks of two sites to agree, and a restarted group would replay evidence of any age.
A probation for silence, in place of restarts, would move leaders for minutes after an overload.

**Independent test.** The fix held with a0 restarting every 2.8 s, and repeated pauses of the primary for 4.5 s or stalls of every node caused no failover.
