# fix9-03: a grantee's edit of a self-copy survives an unshipped revocation and identical regrant

- Class: PROMISE
- State: fixed
- Found by: an independent review of the fix of fix8-01
- Test: `TestReplay` and `TestSearch/copy-grantees` (test/keysearch)
- Cost: none beyond that of units-10

The owner made a version private, and then restored its grantee. Neither edit shipped. After a failover, the owner copied the key onto itself,
and the grantee made the copy public. It stayed public after the drain. Without the copy, the edit is cancelled. In a single store the grantee would hold the grant too.

An inherited ACL was compared by its grants, because the copy's register has the copy's own version. The key search did the same, and so accepted this history.

Both now also compare the version of the write that set the ACL, which the fix of [units-10](bug-units-10.md) stores.
