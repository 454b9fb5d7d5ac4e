# open10-04: a full disk during a rotation was reported as an unavailable master key

- Class: PROMISE
- State: fixed
- Found by: an independent test of encryption
- Test: `TestFullDiskDuringARotationIsNoErrorOfTheMasterKey` (internal/maintenance/encryption)
- Cost: none

A node that could not store its new data keys raised `MasterKeyUnavailable`, which says that it could not restart and tells the operator to restore the key file. The key was fine.

One function both used the master key and wrote the data directory, and all its errors became `key_error`. An error of the write is now `store_error`, with a warning of its own in the log. `DiskFull` reports the full disk.
