# recovery-02: a forced failover reverts the operator's settings

- Class: LOSS
- State: fixed
- Found by: an independent test of recovery
- Test: `TestMergeTakesEveryMergedField` (internal/control)
- Cost: as fencing-01

The retention fell back to its old value, and 0 of 10 retained copies stayed restorable, because nothing recovered `Settings`.
The fix is the merge of [fencing-01](bug-fencing-01.md). The case restores 10 of 10.
