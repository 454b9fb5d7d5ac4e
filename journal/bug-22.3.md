# 22.3: a former grantee publishes content that it was never granted

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestReplay` (test/keysearch)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

A grantee's ACL edit had the higher version, so it governed a private upload that drained in. The edit now carries the versions that authorized it (`object.Delegation`). An older epoch's write to them cancels it. Its case passes on real processes.
