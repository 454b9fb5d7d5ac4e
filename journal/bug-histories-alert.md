# histories-alert: the alert `EpochstoreHistoriesDiffer` never fires

- Class: PROMISE
- State: fixed
- Found by: a reading of the code during an independent test of the fix for ops-07
- Test: `TestMetricsReportAnotherHistoryWhileItsNodesRun` (test/simulation)
- Cost: none

The diagnosis needed reports from two histories. Metrics and consoles run on nodes, which refuse the other history's connections, so only `epochstore status` showed the problem.

Each node now reports the peers that it has refused in the last 10 s, and those raise the problem too.
