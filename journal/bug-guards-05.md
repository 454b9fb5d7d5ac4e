# guards-05: on a saturated link, a policy change returned before the standby had it

- Class: PROMISE
- State: fixed
- Found by: an independent test of access control
- Test: `TestPermissionChangeFencesNodesThatLackIt` (internal/control/coordinator)
- Cost: see fencing-04

Nodes of the standby served anonymous reads for up to 0.8 s after DeleteBucketPolicy had returned. The cause and the fix are those of [fencing-04](bug-fencing-04.md).
A node that completes neither an exchange nor a renewal in those 2.75 s counts as isolated, and serves reads as an isolated node does.

Its case passes on real processes.
