# fix35-02: a self-copy of a noncurrent null version publishes the upload that it pulls

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix32-01
- Test: `TestSelfCopyOfANoncurrentNullVersionFailsOnlyIfItsPullMayReplaceIt` (internal/tools/simulation)
- Cost: beneath an upload of the new epoch, such a copy gets 412 if it pulls, even if the null version is unchanged. Its repetition succeeds

An unshipped private upload had replaced a noncurrent `null` version. A copy of that version with `REPLACE` and a public ACL pulled the upload and published it. If the pull had only removed the version above, the copy got a needless 412.

**Cause.** The copy first reads the current version, so the record from before its pull was that of another version. One path then skipped the comparison, and the other compared the two versions.

**Fix.** If the IDs differ, the copy fails only if the `null` version is from an earlier epoch and may have come with the pull: it is above the version that was current, or that version is from this epoch.
