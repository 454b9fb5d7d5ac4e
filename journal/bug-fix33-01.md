# fix33-01: a node that ran on a backup during the recovery diverges silently once its current disk returns

- Class: LOSS
- State: open
- Found by: an independent test of the fix for fix31-01
- Test: `TestCurrentDiskThatReplacesItsBackupDoesNotDiverge` (internal/multiraft)
- Cost: none
- Known issue: If no control voter has kept its current disk, a shard's replicas run on backups or empty disks during `control recover`, and one of them is later started on the disk that it had before, it can silently lack later writes. `verify` shows it. Once a node has run on a backup or an empty disk, never start it on its earlier disk.

All of cluster b ran on backups during the recovery. After further writes, b2 started on its intact disk and the primary role moved to b. It gave 12 to 29 wrong answers in each of 3 runs, and none if b2 kept the backup.
With an empty disk in place of b2's backup, cluster a also kept versions that b had deleted, in 2 of 2 runs. That was not traced. The build before [fix31-01](bug-fix31-01.md) gave wrong answers in the first case too.

**Cause.** That of [fix31-01-moved](bug-fix31-01-moved.md): every voter replies, so the old disks elect a leader before the recovery, in a term that the intact disk has.

**Attempt.** The minimum term of fix31-01 arrives too late for that election, and no other remedy was built. It would need each history of a group to have an identity that the log carries, which is a new stored format.
