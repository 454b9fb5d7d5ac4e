# fix9-01: a removal on each side of a forced failover leaves two failure domains

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for fix7-01
- Test: `TestMergeOfTwoRemovalsKeepsThreeFailureDomains` (internal/control)
- Cost: the merge can cancel a removal that the new group has started. A `node remove` that still waits for it then fails

`a0` was removed while `b` was down. `b` was forced, and `a1` was removed there. When `a` returned it had two failure domains, stored no large objects, and replication to it stalled.

This was the remainder of [fix7-01](bug-fix7-01.md). The merge could drop only a removal that the replaced group had started. It also counted the domain of a node without an active pack disk
(`TestMergeOfTwoRemovalsKeepsThreeFailureDomainsWithPackDisks`).

The merge now takes all removals, and then cancels unfinished ones of either group until three domains have pack disks. A node's disks return to service with it, unless their evacuation has ended.
It cannot undo two completed removals, or a `disk retire`.

On real processes `a1` stays, the backlog drains, and `a` accepts uploads of 3 MiB.
