# units-09: a revoked grantee's ACL edit of a self-copy is not cancelled

- Class: SECURITY
- State: fixed
- Found by: the search of short histories, with higher bounds
- Test: `TestReplay` (test/keysearch)
- Cost: none

The old primary revoked a grantee, and that did not ship. On the new primary the owner copied the key onto itself with its grants restated,
and the grantee then edited the copy's ACL. The edit outlasted the drain, and the copy stayed public.

The copy inherits the revocation at the version of its key edit, which is in the grantee's epoch. Only a write of an older epoch cancelled an edit.

Inheriting other grants now cancels an edit that relied on the restated ones. [units-10](bug-units-10.md) was the remaining case.
This was shown in the key search, not on real processes.
