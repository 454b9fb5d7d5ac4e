# strict7-03-sibling: a self-copy loses a grant that an edit in a strict bucket gave

- Class: WRONG
- State: fixed
- Found by: a search of the fix of strict7-03, in 1 of 11,104 histories
- Test: `TestSelfCopyKeepsAGrantThatAStrictEditGaveItsSibling` (test/keysearch)
- Cost: one row read by a self-copy of a version whose ACL is derived

The edit's target is the unshipped copy, so the found version [only loses grants](bug-strict7-03.md). The new copy inherited the intersection of both ACLs, because a revocation of the found version alone holds too.
It only removes access.

**Fix.** Such a copy writes the grants that it restates, as one that changes them does. A copy inherits only so that it cannot undo an unshipped revocation, and the strict edit has already superseded every one. The merge is unchanged.
This needs the edit to have found the same version as the copy. If a newer version drains in between the two, the copy still inherits.

| Rejected | Reason |
|---|---|
| Skip the intersection if one edit wrote both ACLs | Built first. It misses a repeated edit, which does not write the found version again, and it changes the merge of released data |
| Look up the edit during the merge | One cluster may have collected it, so the two could derive different grants |
