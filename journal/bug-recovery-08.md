# recovery-08: a restore from a backup rewrites the report of a drained epoch

- Class: WRONG
- State: open
- Found by: an independent test of recovery
- Test: `TestRestoreFromBackupKeepsTheDrainReport` (internal/tools/simulation)
- Cost: none
- Known issue: After `shard restore` from a backup that predates a drain, `drain-report` of that epoch lists uploads as superseded that were applied and changed later, and can name purged keys. S3 reads are not affected.

The backup holds the dirty list from before the drain. Its entries are offered again and counted against the peer's present records, so 30 of 40 applied uploads showed as superseded.

No fix was attempted, for lack of time. The original results are lost with the disks. Discarding the entries would also discard the copies of uploads that really were superseded, so the report probably has to say that it was recomputed.
