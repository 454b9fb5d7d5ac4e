# strict7-03-sibling: a self-copy loses a grant that an edit in a strict bucket gave

- Class: WRONG
- State: open
- Found by: a search of the fix of strict7-03, in 1 of 11,104 histories
- Test: `TestSelfCopyKeepsAGrantThatAStrictEditGaveItsSibling` (test/keysearch)
- Cost: none
- Known issue: If the owner shares an unsettled key of a strict, versioned bucket, makes the bucket available, and copies the key onto itself with the same ACL, the copy can end without that grant. It needs an unshipped self-copy from an earlier drain. Set the ACL again after the drain.

The edit's target is the unshipped copy, so the found version [only loses grants](bug-strict7-03.md). The new copy inherits the intersection of both ACLs, because a revocation of the found version alone holds too.
It only removes access. A fix must tell that derived restriction from a revocation by version ID.
