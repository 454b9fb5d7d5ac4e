# access7-02: a self-copy publishes an upload that follows an unshipped purge

- Class: SECURITY
- State: open
- Found by: an independent test of the fix for access7-01
- Test: `TestSelfCopyDoesNotRestateTheGrantsOfAPurgedObject` (test/keysearch)
- Cost: none
- Known issue: If the old primary purged a shared key and uploaded it again, a client that read the key before the drain and copies it onto itself just afterwards gives the new upload the old grants. `If-Match`, or a strict bucket, prevents that.

**Cause.** The check of [replaced state](replaced-state.md) needs the hashes that a merge leaves in the key's row. A purge merges as one prefix tombstone, which visits no row, so the later upload looks like a new key.

**Why it is open.** The hashes would have to outlast the sweep that erases the purged rows. Refusing every granting self-copy under a prefix that was purged within the window needs a merge time on prefix tombstones. Neither was built.
