# 21.7: three lost control voters stop both sites

- Class: HANG
- State: fixed
- Found by: an independent review of recovery
- Test: `TestControlGroupRecoversFromThreeWipedVoters` (test/simulation)
- Cost: the command `control recover`

The group had no quorum, and `failover --force` refuses while the other cluster runs.

`control recover` starts a new group from the newest copy on any node, as a forced failover does. Every member must answer or be confirmed as stopped, and the new epoch waits until the old group's leases have expired.
A group that has lost its state no longer seeds itself from a copy that may be old. The advice for `ControlUnavailable` names the command. There is no backup command for the control data.

It was tested in the simulation, and later on real processes.
