# operator11-01: a cluster on file backups counts as complete without the writes of its last second

- Class: LOSS
- State: fixed
- Found by: independent test of the operator's tools
- Test: `TestStandbyOnBackupsGetsTheWritesOfItsLastSecond`, `TestPrimaryAndWitnessOnBackupsServeNothingWithoutAWriteOff` (test/simulation)
- Cost: a shard with two replicas on copied files needs `shard restore` even if the copies are current, unless all were moved after a graceful stop, with `--write-off` on the primary or in an undrained epoch

Two uploads, a revocation and a delete answered `COMPLETED`. The standby then lost its disks, and started on backups from 20 s earlier with `--restored`. `status` had no problem, and `shard restore` found nothing to do.
After a switchover the primary lacked all four changes, in 3 of 4 runs. A restored primary did the same in 2 of 2. If the cluster ran a second longer, its shards were stale and the restore was correct.

**Cause.** Watermarks are committed about once a second, and no write or offer waits for them. `confirmIfPossible` distrusts a quorum of [restored replicas](restored-disks.md) only after a forced failover or a recovery.
Otherwise they confirm each other once they reach the last committed watermark, and the other cluster never ships those changes again.

**Fix.** No watermark verifies a restored quorum. Such a shard is stale until its original disks return or `shard restore` reconciles it, which asks for a write-off wherever the other cluster may lack a write.
That includes a primary that is restored together with the witness, and the primary of a `control recover`. The only exception is a process that took part in the forced failover of its own cluster, for which the operator has accepted those disks.

**Rejected.** An automatic complete copy would repair a standby, but a restored primary would serve old data meanwhile, and its unshipped writes would vanish without a write-off.

**Moves.** The first form of the fix also stopped a cluster that was shut down and moved to other disks, which 5a4f9e05 supports, and then asked for a write-off. Six test scripts that move nodes to small disks showed that.
So a shard whose replicas all stopped gracefully, reach the watermarks and start without `--restored` serves as before. That leaves a loss for a backup of gracefully stopped nodes that starts without the flag:
if the originals failed within a second of their next start, or the control voters that saw them are restored too. No node can tell that from a move. `dev down` now stops its nodes gracefully, where it killed them. `TestMovedDeploymentServesWithoutARestore` covers both sides.

**Changed tests.** Five tests in restored_files_test.go and restart_evidence_test.go expected a restored quorum to serve. They now restore those shards first, and keep their other assertions.

**Independent test.** The original case passes for either cluster, a whole deployment on copies returned with its unshipped writes, open upload and retained copies, and the five changed tests are as strict, but the fix introduced [backups11-01](bug-backups11-01.md).
A later test moved a whole deployment, also after `dev down`, and lost nothing, but a graceful restart let a backup pass for a move: see [last11-01](bug-last11-01.md).
