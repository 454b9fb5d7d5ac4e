# admin5-06: a short `rebuild` returns before the control votes have moved

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestFailoverSucceedsDirectlyAfterARebuild` (test/simulation)
- Cost: the rebuild of a small store takes a few seconds longer

`rebuild` reported a complete copy, and the primary was killed at once. The control group then had no quorum, and `failover` failed.

**Cause.** The command waited only for the copy. The Raft group still counted the two retired voters.

**Fix.** It also waits until no retired node is a possible voter.
