# admin3-01: a restore or rebuild with --write-off never ended if its source had an unreadable pack

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestWriteOffCopiesObjectsWithoutTheirUnreadableBodies` (test/simulation)
- Cost: one byte in each replication request. A written-off body takes its size on the link and in the receiver's log until its object is deleted

With 5 of 24 objects in an unreadable pack, both commands refused and advised `--write-off`, and with that flag still waited after 70 s. A restored primary served none of the shard's intact objects, and refused the deletes that would have ended the wait.

The flag only skipped the check of the source. The unreadable objects stayed in the backlog of the copy, whose end both procedures wait for.

The commands now record, with `write_off_bodies`, the shards whose source is incomplete. After 13 s of failed reads, such a shard ships zeros under the checksum of the real body,
so the receiver has the record and a lost body, as after a snapshot. Skipping the record would have uncovered older content, and deleting it would have destroyed an object whose disks may return.
Instead the clusters agree, `verify --bodies` names the objects, and the receiver repairs them if the source can read them again.

On real processes, the rebuild ended after 15 s, and the restores of a standby and of a primary ended too. The fix needs cluster version 3.
