# units-10: a grantee's ACL edit of a self-copy outlasts the revocation of an inherited grant

- Class: SECURITY
- State: open
- Found by: a review of the fix of units-09
- Test: `TestRevocationCancelsEditThatReliedOnInheritedGrant` (internal/tools/keysearch)
- Cost: none
- Known issue: If an unshipped grant of `WRITE_ACP` drains in before its revocation does, and the grantee edits the ACL of a versioned self-copy in between, that edit stays. After the drain, set the ACL again on keys that were copied onto themselves during it.

A self-copy restates the ACL of its source. An offer in flight then gives the copy a grant, the grantee edits its ACL, and the revocation arrives afterwards.

Every ACL that a copy inherits has the version of its key edit. So the grantee's edit does not show which of them authorized it, and the fix of
[units-09](bug-units-09.md) covers only the restated one. The edit would have to record the version of the source's ACL. That was not attempted.
This was shown in the key search, not on real processes.
