# fix9-01: a removal on each side of a forced failover leaves two failure domains

- Class: HANG
- State: open
- Found by: an independent test of the fix for fix7-01
- Test: `TestMergeOfTwoRemovalsKeepsThreeFailureDomains` (internal/control)
- Cost: none
- Known issue: If a forced cluster missed the removal of a node, and you remove another node of that node's cluster before the other cluster returns, two failure domains can remain. That cluster then stores no large objects. Add a node in a third domain.

This is the remainder of [fix7-01](bug-fix7-01.md). The merge can drop a removal that the replaced group had only started, but not one that it had completed.

It would have to cancel the new group's own removal, return that node's evacuating disks to service, and fail a `node remove` that is still waiting. That was not attempted.
