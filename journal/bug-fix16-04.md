# fix16-04: `failover --force` hangs if it is the first change after a disk filled

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for fix12-01
- Test: `TestForcedFailoverSucceedsAsTheFirstChangeOnAFullDisk` (test/simulation)
- Cost: the command makes each node write and remove one file of the size of its control data

Another program filled the data disk of `b1`, and no setting changed. After `a` and the witness had failed, `failover --to b --force` had not returned after 50 s, and no node was primary, in 2 of 2 runs.
The repeated command succeeded in 8 s. Nothing was lost.

A node counts as down 20 s after its first failed write of a configuration ([fix12-01](bug-fix12-01.md)). Here that write was the forced failover's own, so the command had already chosen the node as an initial voter,
and the new control group needs every initial voter for its first start.

Each node now tries a write of that size when the command reads its state, and one that gets `ENOSPC` does not become an initial voter. If no node has space, the command fails and changes nothing.
So does `control recover` if one of its voters has none, because it must keep every running voter. A disk that fills between that write and the group's start still needs the command to be repeated.
