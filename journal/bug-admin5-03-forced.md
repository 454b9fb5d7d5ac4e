# admin5-03-forced: a forced failover trusts the watermarks of voters on backups

- Class: LOSS
- State: fixed
- Found by: the fix of admin5-03-backup
- Test: `TestOldStandbyIsReconciledAfterAForcedFailoverWithOldWatermarks`, `TestRebuildRestartsAfterAForcedFailoverWithOldWatermarks` (test/simulation), `TestStandbyOfAnOldClusterVersionIsReconciledAfterTheUpgrade` (internal/control/coordinator)
- Cost: after a power loss and a forced failover, the other cluster cannot be promoted until a complete copy ends

This was the remainder of [admin5-03-backup](bug-admin5-03-backup.md). A cluster returned on backups, counted as complete, and answered 404 once promoted.

**Cause.** A forced failover requested a complete copy to the other cluster only if it found no watermark. Those of a voter on a backup are as old as that cluster's disks, and expose nothing.
No copy was requested during a rebuild or below cluster version 3.

**Fix.** Watermarks count only if one of their sources, the witness included, has reached a control group since its start. Otherwise the other cluster is reconciled, as after `control recover`.
During a rebuild the new incarnation restarts the copy, and the rebuild ends only with the reconciliation. Without that, the rebuilt cluster answered 404 in the second test.
At a cluster version without the copy, the cluster is marked `Reconciling` with no incarnation. `status` calls it unverified, it is not promoted, and the copy starts at version 4.
That case has only a unit test. A control leader of an earlier release clears the mark.

The first version deferred the copy during a rebuild too. A leader of release 1.2.0 would have taken it for finished, and ended the unfinished rebuild with it.
At cluster version 2 a rebuild now gets a new `Incarnation` instead (`TestRebuildRestartsAtEveryClusterVersionAndIsNeverDeferred`). The second test also passed with that branch forced on.

Voters on backups that [have already served](bug-admin5-01-unseen.md) as a group count as running.
