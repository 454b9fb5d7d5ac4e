# forced-retired: `failover --force` promotes a cluster that a rebuild has retired

- Class: WRONG
- State: fixed
- Found by: a reading of the code during an independent test of recovery
- Test: `TestClusterThatARebuildRetiredCannotBeForced`, `TestClusterWithSparesIsForcedOnceTheyAreConfirmedAsUnused` (test/simulation)
- Cost: with three or more spare nodes of the survivor in the file, the command needs `--confirm-unused` and takes up to 1 s longer

Nodes that were down during the rebuild do not know that they are retired, and no node that knows is reachable. The forced failover promoted them with their old data.

A rebuild needs three new nodes in the operator's file. If the file has that many of the cluster which the survivor knows neither as members nor as retired, the command asks them for a newer control state, and otherwise refuses.
Spare nodes that have never run look the same, which defeated a first attempt. The operator now names those in `--confirm-unused`.

A file from before the rebuild has no such evidence: see [forced-retired-old-file](bug-forced-retired-old-file.md).

On real processes, the command succeeded before the fix and refuses after it.
