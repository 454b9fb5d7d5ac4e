# admin5-03: after the loss of all five voters, an empty standby counts as complete and is promoted

- Class: LOSS
- State: fixed
- Found by: an independent test of recovery
- Test: `TestEmptyStandbyIsNotPromotedAfterTheLossOfAllWatermarks` (test/simulation), `TestStandbyGetsImpliedWatermarksUnlessItsShardsMayBeNew` (internal/control)
- Cost: if all watermarks are lost and the standby stopped before its shards first elected leaders, it needs `shard restore` although it has lost nothing

The standby, the witness and the primary's two voters started on empty disks. After `control recover`, the standby was promoted automatically and answered 404 for 60 of 60 shipped objects, in 7 of 7 runs.
A later `shard restore` of the old primary deleted the objects from their last replica. `failover --force` had the same effect.

**Cause.** Only voters store watermarks, and the fix for [recovery-01](bug-recovery-01.md) implied them for the primary alone. The standby's empty replicas therefore formed new groups, and the primary never ships a record twice to one incarnation.

**Fix.** If the command finds no watermark at all, the standby's shards get the lowest one too. So do those of a standby that has finished a rebuild, whose nodes an outdated voter may not know.
Empty replicas then report `DisksOutdated` and wait for `shard restore`. Intact ones have passed that watermark.

A standby that may be new gets none: one without watermarks while the primary has some, one that is being rebuilt, and one below cluster version 3, which may never have been started.
Those last two cases remain open as [admin5-03-forced](bug-admin5-03-forced.md). A standby on a backup is [admin5-03-backup](bug-admin5-03-backup.md).
