# fix6-02-old-file: with a file from before the witness's replacement, a backup drains as complete

- Class: LOSS
- State: open
- Found by: a review of the fix for fix6-02
- Test: `TestBackupDoesNotDrainWithAFileFromBeforeTheReplacementOfTheWitness` (internal/control/coordinator)
- Cost: none
- Known issue: If the witness is replaced while a cluster is down, that cluster is forced with a configuration file from before the replacement, and the old witness and the other cluster return on disks from before it too, the later unshipped writes are lost and their epoch counts as drained. Use the latest file.

This is the remainder of [fix6-02](bug-fix6-02.md). No running node and no file names the new witness, so every message is the same as in a run without the replacement and without the later writes. That run must drain.
