# operator-11: a forced failover forgets `node add`

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestReturningClusterKeepsItsMovedReplicas` (internal/control/coordinator)
- Cost: as fencing-01

24 of 40 acknowledged uploads answered 404 after the drain, because the added nodes were no members of the forced configuration and destroyed their replicas.
The fix is the merge of [fencing-01](bug-fencing-01.md). The case now reads 40 of 40.
