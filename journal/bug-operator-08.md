# operator-08: purged retained copies return after a rebuild and a `shard restore`

- Class: SECURITY
- State: open
- Found by: an independent test of the operator's tools
- Test: `TestRestoreFromARestoredPeerRevivesNoPurgedCopy` (internal/tools/simulation)
- Cost: none
- Known issue: If a shard is restored from a replica that missed a purge, and the other cluster was rebuilt or restored since that purge, the purged retained copies return. Repeat the purge after such a restore.

A replica missed a purge. After a rebuild of the other cluster and a restore from that replica, `restore` wrote back 12 of 12 purged uploads.

The purge history is not part of the copy to a rebuilt or restored shard, so `FindPurged` there reports nothing. No fix was attempted, for lack of time.
It needs a command that merges the peer's history, and the copy must not count as complete before that.
