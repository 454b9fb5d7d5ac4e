# fix15-01: each merge reads every version of a key whose null version was removed before an edit

- Class: HANG
- State: open
- Found by: an independent test of the fixes of key edits
- Test: `TestMergeReadsFewVersionsAfterRemovalOfNullVersion` (internal/shard)
- Cost: none
- Known issue: If a key has thousands of versions, and during a drain its `null` version is deleted and the key is then edited without a version ID, the drain slows and other uploads of its shard can take seconds or get 500. Edit first, or name the version.

A key had 10,000 shipped and 500 unshipped versions. After a failover, the owner deleted its `null` version and set its ACL. The drain took 24 to 27 s instead of 7 s
on a loaded machine, and uploads of other keys took 6 s or got 500.

The fix of [client3-01](bug-client3-01.md) is incomplete. The tombstone of the null version lies among the edit's possible targets, and its end depends on rows outside of them.
So `loadAffectedHistory` reads the whole history at every merge.

A fix must find the next null version without that scan. None was attempted.
