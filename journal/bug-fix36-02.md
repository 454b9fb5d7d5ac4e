# fix36-02: a copy stalls on an older version while the current one keeps being removed and uploaded again

- Class: HANG
- State: open
- Found by: an independent test of the fix for admin6-02
- Test: `TestOlderVersionShipsWhileTheNullVersionIsRemovedAndUploaded` (internal/replication)
- Cost: none
- Known issue: `shard restore` and `rebuild` stall while a client keeps removing a key's current version by its ID and uploading another, faster than one body ships, above a version that the copy lacks. They end once that client pauses.

On a link of 1 MB/s, 6 of 7 runs timed out after 60 to 150 s. The build before admin6-02 stalls too, and bodies of 100 KB do not.

**Cause,** from the code. The older version waits for the current one, and each removal cancels that transfer. The `null` version is never pinned, and a named one only after a removal beneath a higher version.

**No fix was attempted.** It would change which versions the sender pins in every drain.
