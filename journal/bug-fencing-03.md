# fencing-03: a revoked key stays valid after a forced failover

- Class: SECURITY
- State: fixed
- Found by: an independent test of fencing
- Test: `TestLostDeletionsAreRecoveredInAnyOrderOfNodes` (internal/control)
- Cost: as fencing-01

Revocations were found through tombstones, which a rewrite of the catalog file drops.
The fix is the merge of [fencing-01](bug-fencing-01.md). It compares the two catalogs instead. In the case, the key gets 403 for GET and PUT.
