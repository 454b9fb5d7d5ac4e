# fix20-03-replaced: each merge reads the drained versions above a copied null version that ended in another way

- Class: HANG
- State: open
- Found by: a review of the fix of fix20-03-unshipped
- Test: `TestMergeReadsFewVersionsAboveCopiedNullVersion` (internal/shard)
- Cost: none
- Known issue: If a key's `null` version is copied onto itself during a drain, and the other cluster has deleted that version or a write under suspended versioning replaces it, each merge of the key reads all its versions that have drained so far. Thousands of unshipped versions of that key can then slow the drain and other uploads of its shard. Nothing is lost.

This is the rest of [fix20-03-unshipped](bug-fix20-03-unshipped.md). It was found by reading, and not measured.

A refusal cannot cover these cases. The other cluster has not seen the copy, and an owner's uploads and plain deletes are never refused. A fix still needs an index of the tombstones of null versions.
