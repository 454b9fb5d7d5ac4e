# fix23-03: after a short pause, the control leader raised the cluster version past a running node

- Class: CRASH
- State: fixed
- Found by: an independent test of the fix for lead5-04
- Test: `TestClusterVersionDoesNotRisePastARunningMember` (internal/control/controlrpc)
- Cost: none

The control leader was paused for about 2.3 s and regained its leadership. It accepted a rise of the cluster version, and a healthy node of 1.1.0 exited.

That node had reported to the interim leader, so its last report looked like that of a stopped node. The check of [lead5-04](bug-lead5-04.md) collected reports anew only after 2.5 s without any.

It now does so after 0.75 s, which is far below the age at which a node counts as stopped.
