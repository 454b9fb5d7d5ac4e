# 22.1: a pull makes deleted photos public

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestPullShowsNoRemovedVersion` (internal/replication)
- Cost: cluster version 3, with new record fields. Each drained key of a versioned bucket costs an index scan. Unreleased work measured 79 to 112 µs of CPU per key for this design, up from 20 to 31; this port was not measured

A key's versions shipped and were pulled one by one, so each removal uncovered the version beneath it. All unshipped records of a key now form a unit, which the sender reads at one moment and the receiver merges in one step. Its case passes on real processes.
