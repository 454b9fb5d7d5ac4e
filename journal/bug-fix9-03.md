# fix9-03: a grantee's edit of a self-copy survives an unshipped revocation and identical regrant

- Class: PROMISE
- State: open
- Found by: a tester who reviewed the fix of fix8-01
- Test: `TestRegrantCancelsGranteeEditOfSelfCopy` (internal/tools/keysearch)
- Cost: none
- Known issue: If the old primary revoked a grant and restored the same ACL without shipping either edit, the grantee's ACL edit of a self-copy during the drain is not cancelled. Check the key's ACL after the drain.

The owner made a version private, and then restored its grantee. Neither edit shipped. After a failover, the owner copied the key onto itself,
and the grantee made the copy public. It stayed public after the drain. Without the copy, the edit is cancelled. In a single store the grantee would hold the grant too.

`findChange` and `ReplaceDelegationBase` compare an inherited ACL by its grants, because the copy's register has the copy's own version.
The key search's `hasSameACL` does the same, so the search accepts this history, and the test reads the result itself.

A fix needs the grantee's edit to record the version of the source's ACL that the copy inherited. It was not attempted.
