# fix6-01: if both control groups replace the witness, the unknown one is retired with its watermarks unread

- Class: LOSS
- State: fixed
- Found by: an independent test of the fix for fix5-03
- Test: `TestSupersededWitnessIsRetiredOnlyAfterItsTransferOrRemoval` (internal/control)
- Cost: the returning cluster also waits for that witness, until it starts or `node remove` gives it up

`witness1` replaced `witness0` while `b` was down. `b` was forced, and replaced `witness0` by `witness2`. When `a` returned on a backup, its epoch was reported as drained and 100 acknowledged objects answered 404, although `witness1` was running.

The merge retired `witness1` at once, and a retired node transfers no watermarks.

The merge now awaits an unknown witness whether it stays or not. One that does not stay is retired by its transfer.

On real processes the backup no longer drains, and all 100 objects arrive from the current disks.
