# recovery-01-survivor: a cluster that is forced from a backup never gets the objects that were shipped since

- Class: WRONG
- State: fixed
- Found by: an independent test of recovery
- Test: `TestClusterForcedFromABackupGetsTheShippedObjectsAgain` (test/simulation)
- Cost: if a node of the forced cluster had restarted without the control group, the returning cluster offers every record again. Its epoch drains only after that, and the forced cluster collects no tombstone until then

This is the `--survivor` variant of [recovery-01](bug-recovery-01.md). Objects that had reached the cluster after its backup answered 404 on it for good, and objects that were deleted since came back.

The cluster's watermarks are as old as its logs, so nothing at the time of the forced failover can tell that it is old, and the other cluster took its objects for shipped.

A forced failover now assumes old disks whenever a node has not reached a control group since its start, and gives the cluster a `ForcedIncarnation`. The other cluster treats that like a
restore and offers every record. The forced shards then apply the deletes whose tombstones were collected, while they serve.
It needs cluster version 3, and is skipped if a shard of the forced cluster is being restored at that moment; `verify` then reports the missing objects.
