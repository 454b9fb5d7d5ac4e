# tools-03: The old mount point of a moved disk is formatted

- Class: PROMISE
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestOldMountPointOfAMovedDiskIsNotFormatted` (test/simulation)
- Cost: an empty marker file in the data directory for each pack directory

`disk add` of a remounted disk replaced the control group's only record of its old directory, so the next start formatted the bare mount point.
The data directory now records every pack directory that it has used. The old one is `missing` until it is removed from `pack_directories`.
That record does not outlive the data directory.

On real processes the old mount point holds no file.
