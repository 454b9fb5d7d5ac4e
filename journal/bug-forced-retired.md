# forced-retired: `failover --force` promotes a cluster that a rebuild has retired

- Class: WRONG
- State: open
- Found by: a reading of the code during an independent test of recovery
- Test: `TestClusterThatARebuildRetiredCannotBeForced` (internal/tools/simulation)
- Cost: none
- Known issue: If the old nodes of a rebuilt cluster start again while no current member is reachable, `failover --force` promotes them with their old data. Wipe the nodes that a rebuild has replaced.

Nodes that were down during the rebuild do not know that they are retired, and no node that knows is reachable. In the test, the forced failover succeeds on them. It was not run on real processes.
By the code, the members later ignore a retired node's configuration, so the writes that it accepted would not drain.

The operator's file is the only evidence. An attempt refused the command if that file had three or more nodes of the cluster that the survivor did not know and that did not answer.
It was withdrawn, because spare nodes that have never run look the same: `TestSeededProcedures` has four, and could no longer force a failover.
A fix needs `rebuild` to record the retirement in the file, and still cannot help an operator who has an older copy.
