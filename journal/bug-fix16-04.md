# fix16-04: `failover --force` hangs if it is the first change after a disk filled

- Class: HANG
- State: open
- Found by: an independent test of the fix for fix12-01
- Test: `TestForcedFailoverSucceedsAsTheFirstChangeOnAFullDisk` (internal/tools/simulation)
- Cost: none
- Known issue: `failover --force` hangs if a node of the surviving cluster has a full data disk and does not yet count as down. Interrupt it after 30 s and repeat it.

Another program filled the data disk of `b1`, and no setting changed. After `a` and the witness had failed, `failover --to b --force` had not returned after 50 s, and no node was primary, in 2 of 2 runs.
The repeated command succeeded in 8 s. Nothing was lost.

A node counts as down 20 s after its first failed write of a configuration ([fix12-01](bug-fix12-01.md)). Here that write is the forced failover's own, so the command has already chosen the node as an initial voter,
and the new control group needs every initial voter for its first start.

A fix would make the command start another generation without a voter that goes down. That changes when a control group is replaced, so it needs the seeded tests of forced failovers. No fix was attempted.
