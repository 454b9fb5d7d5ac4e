# quorum11-02: heavy packet loss between the clusters keeps moving leaders

- Class: PROMISE
- State: open
- Found by: an independent test of the fix of [quorum-02](bug-quorum-02.md), which caused it
- Test: `TestLinksThatFailInTurnStopMovingTheLeadership` (test/simulation, expected failure)

With 30% of the packets between the clusters lost, the six shards of both clusters and the control group changed their leaders 70 times in 90 s, although the fault affects all replicas alike.
The previous release changed none. At 15% there were 4 changes. No write failed, no failover followed, and the backlog was no larger than in the previous release.

**Cause.** Each connection stalls for seconds at its own times, so some follower often has had fewer failed links for 3 s. The comparison has no memory of that follower's earlier failures.

**What failed.** The probation of [quorum11-01](bug-quorum11-01.md) left 78 changes in 90 s, because it delays only the return to the preferred leader.

**What a fix needs.** Lengthen the 3 s after each recent transfer if only links to the other cluster differ. A node that is unfit, or lacks a link in its own cluster, must still hand over at once.
Counting a recovered link as failed for longer would favor a node that has just restarted, since it remembers no failure.
