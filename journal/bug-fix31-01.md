# fix31-01: a replica that returns after the standby's reconciliation diverges silently

- Class: LOSS
- State: open
- Found by: an independent test of the fix for admin5-03-backup
- Test: `TestReplicaThatReturnsToARolledBackGroupDoesNotDiverge` (internal/multiraft)
- Cost: none
- Known issue: If no control voter has kept its current disk, two replicas of a standby's shard start on backups, and the third returns on its current disk only after `control recover`, it can silently lack later writes. After a switchover it answers 404 or old data. `verify` shows it, and the other cluster has the writes. Start that node before the recovery, or on an empty disk.

Nodes b0 and b1 started on backups, the other voters on empty disks, and the intact b2 was down. After `control recover`, a restore of a and further writes, b2 returned, and the primary role moved to b.
It gave 18 to 47 wrong answers in each of 4 runs, and none in 2 runs in which b2 started before the recovery. `status` reported nothing.

**Cause.** [Reconciliation](bug-admin5-03-backup.md) leaves the Raft terms of the standby as they are. The two old disks elected a leader in a term that b2 already had, so its different entries matched by term and index.
If the term of b2 is higher, all three report `WritesLost` instead, and the shards stop. By the code, a cluster that is forced from backups has the same gap; that was not run.

**No fix was attempted.** It would have to raise the terms of a serving group above any earlier one, as a restore does, and replace the absent replicas. That changes elections, and no time remained to test such a change independently.
