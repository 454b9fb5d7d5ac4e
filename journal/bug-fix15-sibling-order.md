# fix15-sibling-order: a self-copy with a condition ignores the stored revocation of its sibling

- Class: SECURITY
- State: fixed
- Found by: a review of the key edits for fix15-03-multipart
- Test: `TestReplay` (test/keysearch)
- Cost: none

A self-copy was revoked, and the revocation did not ship. After a failover, the owner copied the key with `x-amz-copy-source-if-match`, and later published the first copy by its version ID.
After the drain the second copy was public, although it inherits the revocation. This was shown in the key search, not on real processes. No release has this bug.

`deriveCopy` looks for the rows of siblings after the key edit of their self-copy. Rows of one version were ordered by their flags, and the fix of [fix11-02](bug-fix11-02.md)
gave that key edit `KeyEditIsBound`, which is above `KeyEditIsSibling`. So it followed those rows, and they were not found.

`compareKeyEdits` now puts the rows of siblings last, whatever the other flags.
