# fix20-03-unshipped: each merge reads the drained versions above a copied and removed null version

- Class: HANG
- State: open
- Found by: a review of the fix of fix20-03
- Test: `TestMergeReadsFewVersionsAboveCopiedNullVersion` (internal/shard)
- Cost: none
- Known issue: If a key's `null` version is copied onto itself and then deleted during a drain, each merge of that key reads all its versions that have drained so far. Thousands of unshipped versions can then slow the drain and other uploads of its shard. Delete the version after the drain.

This is the rest of [fix20-03](bug-fix20-03.md). With 500 unshipped versions no other upload was slow, and more were not measured.

Any null version between the source and the copy ends the source, and its tombstone lies among the named versions. Finding it without reading those needs an index of such tombstones. That was not attempted.
