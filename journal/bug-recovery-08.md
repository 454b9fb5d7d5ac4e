# recovery-08: a restore from a backup rewrote the report of a drained epoch

- Class: WRONG
- State: fixed
- Found by: an independent test of recovery
- Test: `TestRestoreFromBackupReportsNoAppliedUploadAsSuperseded` (test/simulation)
- Cost: `drain-report` omits a shard that was restored from a replica older than the end of the drain

The backup holds the dirty list from before the drain. Its entries were offered again and counted against the peer's present records, so 30 of 40 applied uploads showed as superseded, and the list named purged keys.

The original results are lost with the disks, and cannot be computed again: an upload that was applied and then replaced looks like one that was superseded.

The restore now reads the seed's shipped version, and the control group records the drained epochs that it lacks. The report leaves out that shard's counts and keys and says so.
Its retained copies stay restorable, and are listed with the result `unknown`.

Its case passes: the report has no superseded key before or after the restore.
