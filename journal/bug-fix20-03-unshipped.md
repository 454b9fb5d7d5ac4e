# fix20-03-unshipped: each merge reads the drained versions above a copied and removed null version

- Class: HANG
- State: fixed
- Found by: a review of the fix of fix20-03
- Test: `TestCopiedNullVersionStaysUntilItsKeyIsSettled` (test/simulation)
- Cost: applies from cluster version 4; that removal gets 503 while the key is unsettled

This is the rest of [fix20-03](bug-fix20-03.md). With 500 unshipped versions no other upload was slow, and more were not measured.

Any null version between the source and the copy ends the source, and its tombstone lies among the named versions. Finding it without reading those needs an index of such tombstones, which came later.

**Fix.** The permanent removal of a copied null version is [refused](unsettled-limits.md) while its key is unsettled. The other ways to end that version are [fix20-03-replaced](bug-fix20-03-replaced.md).
