# lead5-04: the return of a cluster raised the cluster version past running nodes

- Class: CRASH
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestClusterVersionDoesNotRisePastARunningMember` (internal/control/controlrpc)
- Cost: the returning cluster waits until the running nodes of the forced one are upgraded

Cluster b missed the rise to version 3, was rolled back to 0cf10cc and was forced. Cluster a returned and asked for version 3, which its merge needs. Once b0 was upgraded and led the control group, it checked only its own release and agreed. Nodes b1 and b2 exited.

The leader now refuses a rise while a running member reports a lower version, and until it has collected reports for 2.5 s. Members that do not report are no obstacle, because the returning nodes are among them.

On real processes, no node exits, and the version rises after the last of the three upgrades.
