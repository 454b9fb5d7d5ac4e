# Keeping two histories out of one Raft term

## Problem

Raft takes two entries with the same term and index for the same entry. Replicas on backups elect a leader in the term after that of the backups, which the lost history used too.
A replica with that history then follows them with different data: [fix31-01](bug-fix31-01.md), [fix31-01-moved](bug-fix31-01-moved.md), [fix33-01](bug-fix33-01.md).

## Options

| Option | Result |
|---|---|
| A minimum term from the control group | Built for fix31-01, and now deleted. It arrives after the election if every voter replies |
| A history ID in each entry | A new stored format. Not built |
| A term from the wall clock at each start without a leader | Chosen. No format changes, and any rise of a term is safe, so no write depends on a clock |

The term is the seconds since July 1998, which precedes the virtual time of tests. It stops at 3 × 2^30, in 2100, so a clock that is far ahead cannot reach the incarnation's bits.
A term now takes five bytes instead of one in records and frames. The effect on throughput was not measured.

## What went wrong

**A random rise whenever the clock is not ahead of the term.** The plan was to add 1 to 1,024. A restart within a second then put the terms up to 17 minutes ahead of the clock, and a later history got
*lower* terms. The returning replica won the election, and both others stopped: two cases of `TestReplicaThatReturnsToARolledBackGroupDoesNotDiverge` failed, and one other test.

**A random rise of at most the clock's lag.** A voter that was confirmed just after an election saw a lag of one second, and deposed the new leader. The extra terms outran the clock in 2 of 120 runs of those tests.

So a lag of up to 5 minutes causes no rise, and only a clock that is further behind gets the random one. The same tests then passed 150 of 150 runs.

**"No reply came from a leader" is too weak.** A control voter or a new learner has enough replies before the leader's arrives, and its start term would depose that leader at every restart or move.
Learners therefore take none, nor does a control voter whose peers intersect every quorum and include one that has just followed a leader.

**Clocks differ, so start terms do.** A candidate that a peer rejects from a later term campaigns again at once. It would otherwise wait for an election timeout at most starts.

## Remainder

Two histories can share a term if the second starts before the clock has passed the terms of the first: within about as many seconds as that had elections, plus the difference between the clocks.
If every voter's clock is over 5 minutes behind the stored term, the two choose among 1,024 terms.
