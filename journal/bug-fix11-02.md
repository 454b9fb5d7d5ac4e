# fix11-02: a self-copy with a condition misses an unshipped self-copy, or undoes its revocation

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix8-01-sibling-edit
- Test: `TestReplay` and `TestSearch/bound-copies` (test/keysearch)
- Cost: none; such a copy already wrote a key edit

A self-copy of a public version did not ship. After a failover, the owner made the key private with a self-copy under `x-amz-copy-source-if-match`.
The first copy drained in above it, with the named ETag, and the key was public again. Conversely, a self-copy under a date condition stated grants
that an unshipped copy had revoked, and kept them. A single store would have answered that one with 412.

The key edit of a bound self-copy wrote no register, because [the earlier fix](bug-fix8-01-sibling-edit.md) covered only edits in place. The key search had no bound self-copy.

Both kinds of write now bind their key edit in the same way. If the condition may fail for a sibling, the copy also loses the stated grants that the sibling lacks,
which cancels a grantee's edit that relied on them. Tags that such a copy states stayed on it, until [fix15-03-dated-copy](bug-fix15-03-dated-copy.md).
