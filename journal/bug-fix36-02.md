# fix36-02: a copy stalls on an older version while the current one keeps being removed and uploaded again

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for admin6-02
- Test: `TestOlderVersionShipsWhileTheNullVersionIsRemovedAndUploaded`, `TestOlderVersionShipsWhileTheCurrentVersionIsRemovedAndUploaded` (internal/replication)
- Cost: none

On a link of 1 MB/s, 6 of 7 runs timed out after 60 to 150 s. The build before admin6-02 stalls too, and bodies of 100 KB do not.

**Cause,** from the code. The older version waits for the current one, and each removal cancels that transfer. The `null` version is never pinned, and a named one only after a removal beneath a higher version.

**Attempt.** During a restore or rebuild, the sender pinned every current version, `null` too. The copy then ended, but only after about 35 s for the `null` version and 41 s for a named one, where the test allows 20 s.
The older version needs 2 s of the link, and waited behind two removed bodies of 16 s each. Pinning every inline body would also use up the memory that keys with a real need depend on.

**Second attempt.** The receiver merged the older version without waiting. That fixed a named version. The `null` version still took 35 s: the sender replaced the record whose body had just arrived by the newest one, and began again.

**Fix.** An upload waits for a later one only so that no read sees it as current, and a shard that awaits a copy serves no read. So for such a peer, the unit of every upload omits later content, as it already did for uploads after a backlog.
No format changes. The unit of a removal omits nothing, so the end condition of [admin6-02](bug-admin6-02.md) is unchanged. So are pins and ordinary drains.
