# fix8-01-sibling-edit: an edit with `If-Match` misses an unshipped self-copy that has the same ETag

- Class: SECURITY
- State: open
- Found by: an independent test of the fix for record2-02
- Test: `TestBoundRevocationReachesUnshippedSelfCopy` (internal/shard)
- Cost: none
- Known issue: In a versioned bucket, an unshipped self-copy becomes current without the tags or ACL that you set with `If-Match` during the drain, although its ETag matches. Revoke without a condition, or repeat the edit after the drain.

After a failover, the new primary copied a public version onto itself. After a failback, the first cluster narrowed that version's ACL with
`If-Match`. The copy drained in above it, and the key was public again. An unversioned bucket keeps the edit.

Newer content cancels a bound edit, but this copy has the bytes and the ETag that the condition named. So that exception does not cover it.

A bound edit changes only the version that it finds, and writes no key edit. A fix needs a new kind of key edit, which applies only if its target is a copy
of the same upload. That changes what ships and how every key edit settles, and was not attempted.

If the unshipped copy was made outside a drain, a second self-copy does not bring the edit back either.
