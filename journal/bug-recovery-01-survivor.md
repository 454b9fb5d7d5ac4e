# recovery-01-survivor: a cluster that is forced from a backup never gets the objects that were shipped since

- Class: WRONG
- State: open
- Found by: an independent test of recovery
- Test: `TestClusterForcedFromABackupGetsTheShippedObjectsAgain` (internal/tools/simulation)
- Cost: none
- Known issue: If a cluster is restored from a backup and then promoted with `failover --force`, objects that reached it after the backup answer 404 on it, even after the other cluster has returned. The other cluster keeps them, and `verify` reports them as missing.

This is the `--survivor` variant of [recovery-01](bug-recovery-01.md). The cluster's watermarks are as old as its logs, so nothing at the time of the forced failover can tell that it is old.
The other cluster returns with later watermarks, but by then the logs have grown in new terms, and it takes its objects for shipped.

A fix has to record the survivor's log positions at the fork, compare the returning watermarks with them, and then start a complete copy that keeps the deletes of both sides. It was not attempted, for lack of time.
