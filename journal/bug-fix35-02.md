# fix35-02: a self-copy of a noncurrent null version publishes the upload that it pulls

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix32-01
- Test: `TestSelfCopyOfANoncurrentNullVersionFailsOnlyIfItsPullReplacesIt` (test/simulation)
- Cost: none

An unshipped private upload had replaced a noncurrent `null` version. A copy of that version with `REPLACE` and a public ACL pulled the upload and published it. If the pull had only removed the version above, the copy got a needless 412.

**Cause.** The copy first reads the current version, so the record from before its pull was that of another version. One path then skipped the comparison, and the other compared the two versions.

**Fix.** If the IDs differ, the copy fails only if the `null` version is from an earlier epoch and above the version that was current. Other positions remain open as [fix37-01](bug-fix37-01.md).
