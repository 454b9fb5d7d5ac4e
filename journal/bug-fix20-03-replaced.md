# fix20-03-replaced: each merge reads the drained versions above a copied null version that ended in another way

- Class: HANG
- State: fixed
- Found by: a review of the fix of fix20-03-unshipped
- Test: `TestMergeReadsFewVersionsAboveCopiedNullVersion` (internal/shard)
- Cost: applies from cluster version 4; one more row for each tombstone of a null version

This is the rest of [fix20-03-unshipped](bug-fix20-03-unshipped.md). It was found by reading, and no drain was timed.

A key's null version was copied onto itself during a drain, and the other cluster had deleted it, or a write under suspended versioning replaced it. Any null version between the source and the copy
ends the source, and its tombstone lies among the named versions, so each merge read all that had drained. A refusal cannot cover these cases.

**Fix.** Those tombstones have an index, which the [version summaries](version-summaries.md) maintain. A merge reads only the tombstones between the two writes.
