# 22.6: an undelete serves a revoked version

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestUndeleteShowsNoRevokedVersion` (internal/replication)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

A pull fetched only the delete marker, and settled the key. It now merges the whole unit, and the removal of a version pulls too. Its case passes on real processes.
