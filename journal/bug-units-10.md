# units-10: a grantee's ACL edit of a self-copy outlasts the revocation of an inherited grant

- Class: SECURITY
- State: fixed
- Found by: a review of the fix of units-09
- Test: `TestReplay` (test/keysearch)
- Cost: 16 bytes for each record in memory; an inherited ACL stores one more version, and a grantee's edit of it also stores its grants

A self-copy restates the ACL of its source. An offer in flight then gives the copy a grant, the grantee edits its ACL, and the revocation arrives afterwards.

Every ACL that a copy inherits has the version of its key edit. So the grantee's edit did not show which of them authorized it, and the fix of
[units-09](bug-units-09.md) covered only the restated one.

An inherited ACL now has an `Origin`: the version of the write that set it, through any number of copies. A grantee's edit records the origin
and the grants that it found, and a merge cancels it once the copy inherits others. That replaces the fix of units-09.
This was shown in the key search, not on real processes.
