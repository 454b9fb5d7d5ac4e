# tenants-08: in a long outage, a drifting clock ends a COMPLIANCE retention almost 10 minutes early

- Class: LOSS
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestDriftingClockOfASiteWithMostVotesEndsNoRetention` (test/simulation)
- Cost: while one site has most votes, retentions and ages follow the earlier of two sites' clocks

With the standby's votes moved, a primary whose clock drifted 590 s ahead removed a version that had 570 s of retention left.

**Cause.** The tolerance of 5 minutes applied twice: the reference was the later of two sites that agreed within it, and a reading within it of the reference was accepted.

**Fix.** The reference also keeps how far the other site was behind. While one site has a quorum, `Earliest` is at most that earlier time, without a tolerance.

**Limit.** A node that restarts while the sites disagree adopts a peer's reference, which is the later time. That leaves the documented 5 minutes.
