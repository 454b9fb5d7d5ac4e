# lock-02: a silent control voter delays the removal of a version by a second

- Class: PROMISE
- State: fixed
- Found by: an independent test of object lock
- Test: `TestRemovalOfAVersionAwaitsNoSilentVoter` (test/simulation)

In a bucket with object lock, each removal and lock edit reads the voters' clocks, at most once in 3 s. That read awaited every voter for up to a second.
With the standby's processes paused, the slowest of 352 removals took 1,005 ms and the median 4 ms. Later reads were fast, because the transport had given up those connections.

**Fix.** The read ends once the readings of a quorum are within a second of each other. No further reading can move the median out of that range.
