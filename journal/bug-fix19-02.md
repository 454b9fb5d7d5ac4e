# fix19-02: the retained copies of an abandoned epoch escaped the checks before a restore

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for admin4-04
- Test: `TestRecentDrainCountsAsRetainedCopiesBeforeTheyAreCounted` (internal/control)
- Cost: until its copies are counted, losing a standby that has an abandoned epoch needs `--write-off`

An epoch ended as `abandoned` after a restore with a surviving replica, whose drain left 12 copies. A later restore or rebuild lost them without `--write-off`, at cluster version 2 or from a backup with expired copies.

The checks of [admin4-04](bug-admin4-04.md) and [admin4-05](bug-admin4-05.md) considered only drained epochs. They now consider abandoned ones too.
