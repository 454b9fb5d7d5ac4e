# storage-10: A node with a new data directory formats the mount points of unmounted disks

- Class: PROMISE
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestWipedNodeWaitsForItsLateMount` (test/simulation)
- Cost: that of operator-06

See [operator-06](bug-operator-06.md). On real processes the disk is `missing`, its mount point gets no fragment, and status reports `PackDiskLost`.
