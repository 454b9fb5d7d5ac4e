# operators-01: the delayed end of an earlier evacuation retired a disk that had fragments again

- Class: LOSS
- State: fixed
- Found by: reading the code of disk evacuation
- Test: `TestDelayedEndOfAnEarlierEvacuationRetiresNoDisk` (internal/control)

After `disk retire`, a node found the disk empty and submitted `FinishDiskEvacuation`. If that command was delayed past `disk add` and a second `disk retire`,
it retired the disk at once, with the fragments that it had gained in between. Their packs lost one fragment each without a copy having been made.

The command carries the revision from which its check began, but that was compared only with the removal of the disk's node. It is now also
refused if the disk's own register has changed since. Below cluster version 4 the command has no revision.
