# operator-08: purged retained copies returned after a rebuild and a `shard restore`

- Class: SECURITY
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRestoreFromARestoredPeerRevivesNoPurgedCopy` (test/simulation)
- Cost: a rebuild or restore also copies one row for each prefix that was ever purged, from cluster version 3

A replica missed a purge. After a rebuild of the other cluster and a restore from that replica, `restore` wrote back 12 of 12 purged uploads.

The purge history was not part of the copy to a rebuilt or restored shard, so `FindPurged` there reported nothing.

The source now sends its history and its uncollected prefix tombstones as `MergePurgeHistory` commands, before the scan of the copy counts as ended.

Its case passes: 0 of 12 purged uploads returned.
