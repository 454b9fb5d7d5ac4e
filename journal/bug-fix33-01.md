# fix33-01: a node that ran on a backup during the recovery diverges silently once its current disk returns

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for fix31-01
- Test: `TestCurrentDiskThatReplacesItsBackupDoesNotDiverge` (internal/multiraft)
- Cost: longer terms in records and frames

All of cluster b ran on backups during the recovery. After further writes, b2 started on its intact disk and the primary role moved to b. It gave 12 to 29 wrong answers in each of 3 runs, and none if b2 kept the backup.
With an empty disk in place of b2's backup, cluster a also kept versions that b had deleted, in 2 of 2 runs. That was not traced. The build before [fix31-01](bug-fix31-01.md) gave wrong answers in the first case too.

**Cause.** That of [fix31-01-moved](bug-fix31-01-moved.md): every voter replies, so the old disks elect a leader before the recovery, in a term that the intact disk has.

**Fix.** The old disks take a [start term](start-terms.md) from their clocks. An earlier analysis held that this needs a history ID in the log, which was wrong.
