# admin5-03-forced: a forced failover trusts the watermarks of voters on backups

- Class: LOSS
- State: open
- Found by: the fix of admin5-03-backup
- Test: `TestOldStandbyIsReconciledAfterAForcedFailoverWithOldWatermarks` (internal/tools/simulation)
- Cost: none
- Known issue: If no control voter has kept its current disk, and `failover --force` finds the witness or a voter of the survivor on a backup, the other cluster can return on backups and count as complete. Once promoted, it serves old data or 404, and a later restore from it can delete those objects. Below cluster version 3 or during its rebuild, a standby's old or empty disks go unnoticed too once every voter has lost its disk. Rebuild that cluster.

This is the remainder of [admin5-03-backup](bug-admin5-03-backup.md). The simulation shows the first case. The other two follow from the code and were not run.
By the code, `control recover` also trusts voters on backups that [have already served](bug-admin5-01-unseen.md) as a group.

**Cause.** A forced failover requests a complete copy to the other cluster only if it finds no watermark. Those of a voter on a backup are as old as that cluster's disks, and expose nothing.

**Attempt.** `control recover` distrusts every restarted voter, and the same rule would cover the first case. It was not applied to `failover --force`, because it would also hold back the other cluster
after an ordinary power loss at the survivor's site, although that cluster returns with current watermarks of its own.
