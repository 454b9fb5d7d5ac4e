# ops-07: intact nodes join a deployment that empty control voters have started

- Class: SECURITY
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestIntactNodesNeverJoinASecondHistory` (test/simulation)
- Cost: none

Five voters on empty disks started first and began a new deployment. The intact nodes joined it, `status` reported no problem, and a new user read another's objects through a repeated bucket ID.

A control group had no identity beyond its generation, so any higher revision counted as a successor.

The first leader now gives the control state a random `HistoryID`, which every later group keeps. A node refuses connections and configurations of another history, so neither Raft logs nor catalogs mix.
`status` reports `HistoriesDiffer`. Once the nodes of the second history run on empty directories again, `control recover` brings back the first history. Neither side stops by itself, because one stray disk could then stop a deployment.

That the second history starts at all is [ops-07-empty-start](bug-ops-07-empty-start.md).
