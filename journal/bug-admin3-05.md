# admin3-05: control recover gave votes to retired nodes

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRecoveredGroupHasNoRetiredVoter` (internal/control)
- Cost: none

The surviving voters restarted just after a rebuild had committed. `control recover` then started a group with two retired voters, which never elected a leader.

A rebuild retires nodes before their votes have moved, and `RecoverGroup` kept every voter that was not named as stopped. It now drops the retired ones too, and running members take their votes.
