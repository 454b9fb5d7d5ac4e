# admin4-04: expired copies in a backup let a restore give up retained ones without `--write-off`

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestExpiredCopiesOfABackupDoNotCountAsRetained` (test/simulation)
- Cost: if a shard retains copies, a restore from a replica that predates the end of a drain needs `--write-off`, even if that drain added none

A backup held 60 retained copies, which later expired. A second drain left 12 others. `shard restore` from that backup exited with 0, and none of the 12 could be restored.

The fix of [operator-09](bug-operator-09.md) compared totals over all epochs, so the expired copies counted for the new ones.

The copies of a replica that has missed the end of a drain now count for nothing. The command decides that before it submits the restore, so no log entry changes its meaning.
