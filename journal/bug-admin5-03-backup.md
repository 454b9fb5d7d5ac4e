# admin5-03-backup: after the loss of all five voters, a standby on a backup counts as complete

- Class: LOSS
- State: open
- Found by: an independent test of recovery
- Test: `TestOldStandbyIsNotPromotedAfterTheLossOfAllWatermarks` (internal/tools/simulation)
- Cost: none
- Known issue: If no control voter has kept its current disk, `control recover` and `failover --force` take a standby that starts on backups for complete. It can be promoted, and then serves old data or 404 for what was shipped since the backup; a later restore from it can delete those objects. Start it on empty disks instead. Below cluster version 3 or during its rebuild, empty disks go unnoticed too, so rebuild it.

This is the remainder of [admin5-03](bug-admin5-03.md). On real processes, a standby on a backup gave 280 wrong answers in one run, including old bytes with status 200.
The two cases with empty disks follow from the code and were not run.

**Cause.** The watermarks that would expose the backup were lost with the voters. The lowest watermark, which replaces them, exposes only empty replicas, and the primary does not ship again what it has shipped.

**Not attempted.** A fix needs a complete copy to the standby, with its promotion blocked until the copy ends. `ForcedIncarnation` requests such a copy, but only for the forced cluster: it blocks no promotion,
and lifecycle rules and the drain read it as that cluster's epoch. The block would also hold back an intact standby, which cannot be told from an old one, exactly when the primary has lost shards.
