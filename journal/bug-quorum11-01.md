# quorum11-01: one flapping link moves leaders in every cycle

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix of [quorum-02](bug-quorum-02.md), which caused it
- Test: `TestFlappingLinkStopsMovingTheLeadership` (test/simulation)
- Cost: a preferred leader that loses its leadership for its links twice within 10 minutes gets it back only after they have worked for 10 s, doubling up to 10 minutes

The link between a0 and b1 was down for 2 to 8 s and up for 1 to 5 s, in turn. In 60 s the six shards of both clusters and the control group changed their leaders 60 times. The previous release changed none. No write failed.

**Cause.** The wait before the return to the preferred leader was the time for which the present leader had seen it worse connected. A new leader begins 6 s into the failure, so it had seen almost none.

**Fix.** A replica remembers across its terms that it took over from a worse connected peer. From the second time in a row, that peer is on probation, and each further failure restarts the wait.
The same fault then caused 15 changes in the first 25 s, and none in the next 65 s.
