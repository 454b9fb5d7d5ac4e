# fix8-01-sibling-edit: an edit with `If-Match` misses an unshipped self-copy that has the same ETag

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for record2-02
- Test: `TestBoundRevocationReachesUnshippedSelfCopy` (internal/shard), `TestReplay` (test/keysearch)
- Cost: during a drain, a bound edit of a versioned key writes a key edit, as an unconditional one does

After a failover, the new primary copied a public version onto itself. After a failback, the first cluster narrowed that version's ACL with
`If-Match`. The copy drained in above it, and the key was public again. An unversioned bucket keeps the edit.

Newer content cancels a bound edit, but this copy has the bytes and the ETag that the condition named. So that exception does not cover it.

A bound edit changed only the version that it found. It now also writes a key edit, which applies only to versions with the same bytes.
A date condition or a grantee's permission may not hold for those, so such an edit only removes grants from them.

A copy from outside a drain cannot be told from a second upload of the same bytes. Both get the tags of an edit with `If-Match`, as in a single store.
They lose the grants that it lacks, and gain none.
