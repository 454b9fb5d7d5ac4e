# fix6-02: a backup from before the witness's replacement drains as complete

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for fix5-03
- Test: `TestBackupFromBeforeTheReplacementOfTheWitnessDoesNotDrain` (internal/control/coordinator), `TestMergeDoesNotAwaitAWitnessThatHasTransferred` (internal/control)
- Cost: after a forced failover, a stopped spare witness or spare node of the survivor in the file delays the drain until it is started or removed, unless `--confirm-unused` named it

The witness was replaced while `b` was down, and `b` was forced. The old witness returned, and `a` started on a backup from before the replacement. Its epoch was reported as drained, and 100 acknowledged objects answered 404.

Only a merge awaited the new witness ([fix5-03](bug-fix5-03.md)), and neither `b` nor the backup knew of it.

The operator's file does. `failover --force` now awaits each witness and each node of the survivor that the file has and the survivor does not know, because either may have had a control vote.
`node remove` gives up such a node although it is no member. The group records a transfer that precedes the node's membership, so that a later merge does not wait for a second one.

A file from before the replacement has no such evidence: see [fix6-02-old-file](bug-fix6-02-old-file.md).

On real processes the backup no longer drains, and all 100 objects arrive from the current disks.
