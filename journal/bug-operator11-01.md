# operator11-01: a cluster on file backups counts as complete without the writes of its last second

- Class: LOSS
- State: open
- Found by: independent test of the operator's tools
- Test: `TestStandbyOnBackupsGetsTheWritesOfItsLastSecond` (test/simulation)
- Cost: none
- Known issue: If a cluster starts on backups, a shard whose only writes since then were in the last second before the failure serves without them. Run `verify` before you promote that cluster.

Two uploads, a revocation and a delete answered `COMPLETED`. The standby then lost its disks, and started on backups from 20 s earlier with `--restored`. `status` had no problem, and `shard restore` found nothing to do.
After a switchover the primary lacked all four changes, in 3 of 4 runs. A restored primary did the same in 2 of 2. If the cluster ran a second longer, its shards were stale and the restore was correct.

**Cause.** Watermarks are committed about once a second, and no write or offer waits for them. `confirmIfPossible` distrusts a quorum of [restored replicas](restored-disks.md) only after a forced failover or a recovery.
Otherwise they confirm each other once they reach the last committed watermark, and the other cluster never ships those changes again.
