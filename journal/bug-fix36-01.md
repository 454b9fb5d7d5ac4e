# fix36-01: `shard restore` and `rebuild` do not end while a key's only version is removed and uploaded again

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for admin6-02
- Test: `TestRemovalThatEmptiesAKeyDoesNotHoldACopy`, `TestRemovalHoldsACopyOfAKeyThatKeepsTwoVersions` (internal/replication)
- Cost: none

On a link of 1 MB/s, a client repeatedly removed a key's only version and uploaded 8 or 12 MB. A restore had not ended after 240 s, nor a rebuild after 200 s. It was a regression from [admin6-02](bug-admin6-02.md).

**Cause.** Each removal waited for a later version. The sender pins none while the key is empty, so every transfer was cancelled.

**Fix.** A removal waits only if a waiting upload precedes a removal. Otherwise the removals alone give a state that the sender has had. The two cases then ended after 10 and 6 s, in one run each.
