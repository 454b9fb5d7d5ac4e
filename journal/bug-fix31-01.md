# fix31-01: a replica that returns after the standby's reconciliation diverges silently

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for admin5-03-backup
- Test: `TestReplicaThatReturnsToARolledBackGroupDoesNotDiverge`, `TestAssignedReplicaThatTheBackupsLackDoesNotDiverge`, `TestRestartBesideALeaderChangesNoTerm` (internal/multiraft), `TestStandbyReplicaThatMissedTheReconciliationLosesNoLaterWrite` (test/simulation)
- Cost: no message and no stored field. The returning node needs an empty disk, and its shards have two replicas until then

Nodes b0 and b1 started on backups, the other voters on empty disks, and the intact b2 was down. After `control recover`, a restore of a and further writes, b2 returned, and the primary role moved to b.
It gave 18 to 47 wrong answers in each of 4 runs, and none in 2 runs in which b2 started before the recovery. `status` reported nothing.
A cluster that was forced from backups had the same gap: in one run both clusters then gave 104 wrong answers, although `verify` found no difference.

**Cause.** [Reconciliation](bug-admin5-03-backup.md) left the Raft terms as they were. The two old disks elected a leader in a term that b2 already had, so its different entries matched by term and index.
If the term of b2 was higher, all three reported `WritesLost` instead, and the shards stopped.

**First fix.** A `ForcedIncarnation` gave each shard a minimum term of 1,024 times its value. A replica adopts that term when it is confirmed while no peer leads and one is absent.
Such a bare quorum needs watermarks, which arrive after the new configuration, so the old disks append nothing in an old term. No running leader is deposed, and a cluster without a `ForcedIncarnation` is unaffected.

The log of b2 then neither matches nor wins an election. The existing check stops it with `WritesLost`, or a snapshot replaces it. It is not discarded automatically, because it may hold the only copy of unshipped writes.

On real processes there was no wrong answer in 3 runs of the first case, in one with a higher term on b2, and in one of the forced cluster. With b0 and b1 intact, b2 rejoined without a report.
That missed [fix31-01-moved](bug-fix31-01-moved.md), so [start terms](start-terms.md) have replaced it.
