# fencing-09: A reversed switchover exits with 0 and names the wrong primary

- Class: WRONG
- State: fixed
- Found by: an independent test of fencing
- Test: `TestReversedSwitchoverFails` (internal/control/coordinator)
- Cost: none

`switchover --to a` ran while the old primary of `switchover --to b` was still forwarding. The first command then printed "Cluster b is the primary in epoch 3", an epoch of a.

`Switchover` checked the primary before it waited for the end of the forwarding, and not afterwards. It now also waits for a pending epoch, and fails with a conflict unless its target is the primary.
