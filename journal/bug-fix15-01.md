# fix15-01: each merge reads every version of a key whose null version was removed before an edit

- Class: HANG
- State: fixed
- Found by: an independent test of the fixes of key edits
- Test: `TestMergeReadsFewVersionsAfterRemovalOfNullVersion` (internal/shard)
- Cost: none

A key had 10,000 shipped and 500 unshipped versions. After a failover, the owner deleted its `null` version and set its ACL. The drain took 24 to 27 s instead of 7 s
on a loaded machine, and uploads of other keys took 6 s or got 500.

The fix of [client3-01](bug-client3-01.md) was incomplete. The tombstone of the null version lay among the edit's possible targets, and a later null version can end it earlier.
So `loadAffectedHistory` read the whole history at every merge.

Only a null version between that one and the edit can change the edit's target, and the range of its targets holds those. The range now continues past null versions, and needs no other row.
[fix20-03](bug-fix20-03.md) covers a removed null version that was an implicit delete marker or the source of a self-copy.

In one run each on a loaded machine, the drain took 12.5 s instead of 34 s. The slowest other upload took 0.08 s, against 6 s and four answers of 500.
