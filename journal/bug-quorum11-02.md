# quorum11-02: heavy packet loss between the clusters keeps moving leaders

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix of [quorum-02](bug-quorum-02.md), which caused it
- Test: `TestLinksThatFailInTurnStopMovingTheLeadership` (test/simulation)
- Cost: within 10 minutes of an earlier failure, a leader that lacks only links to other sites hands over after 20 s instead of 3 s. Each replica still hands over once, so leaders move in the first minute of the loss

With 30% of the packets between the clusters lost, the six shards of both clusters and the control group changed their leaders 70 times in 90 s, although the fault affects all replicas alike.
The previous release changed none. At 15% there were 4 changes. No write failed, no failover followed, and the backlog was no larger than in the previous release.

**Cause.** Each connection stalls for seconds at its own times, so some follower often has had fewer failed links for 3 s. The comparison has no memory of that follower's earlier failures.

**What failed.** The probation of [quorum11-01](bug-quorum11-01.md) left 78 changes in 90 s, because it delays only the return to the preferred leader.

**Fix.** A replica remembers across its terms that a follower was better connected for 3 s. For 10 minutes after the last such time, a follower must be so for 20 s without a break.
The wait does not grow, so a lasting failure still moves the leader within 30 s. A node that is unfit, or lacks more links in its own cluster, hands over after 3 s as before. The penalty carries the number of those links for that.

The same fault then caused 26 changes in the first 60 s and none in the next 180 s. A run of 120 s had 34, and none in its last 30 s. No write failed. The cases of quorum-02 shipped their backlogs in 3.2 and 4.2 s, and that of quorum-03 passed.

**Rejected.** Counting a recovered link as failed for longer would favor a node that has just restarted, since it remembers no failure.

**Independent test.** With 30% loss, leaders changed 28 times in the first 45 s and not in the next 45 s, and no write failed or was lost.
