# dev-disks: `dev up --disks` returned before the pack disks were formatted

- Class: PROMISE
- State: fixed
- Found by: a rerun of the storage cases
- Test: `TestDevClusterStartsWithFormattedPackDisks` (test/scenario)
- Cost: none

A script that stopped a new local cluster at once found no pack directories.

Since the fix for [storage-10](bug-storage-10.md), a node asks the control group before it formats an absent directory that is not on a mount point, and serves requests meanwhile.
The disks of a local cluster are such directories. `dev up` now creates each node's directory, so the node formats it during its start. The test failed in 5 of 5 runs without that.
