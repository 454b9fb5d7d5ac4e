# moved-disk: the previous path of a moved pack disk stayed `missing`

- Class: PROMISE
- State: fixed
- Found by: a review of the fixes for pack disks
- Test: `TestPreviousDirectoryOfAMovedDiskIsNotReportedAsLost` (test/simulation)
- Cost: none

After a disk was mounted at another path and `disk add` had accepted it, `status` kept reporting `PackDiskLost` for the previous path.

The control group replaced the disk's directory, but the node removed a directory only when its disk was retired. It now also removes one that is out of service and whose disk is listed elsewhere.
A path that `pack_directories` still names is opened again at the next start and is `missing` then, because the file says that a disk belongs there.
