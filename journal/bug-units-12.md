# units-12: the key search rejects a grantee's valid ACL edit of a self-copy

- Class: WRONG
- State: fixed
- Found by: the search of short histories, with higher bounds
- Test: `TestReplay` (test/keysearch)
- Cost: none

The search reported a privacy violation when a grantee published a self-copy that had inherited its `FULL_CONTROL`. The product was right: the grant was in force, and the shortest such history has no failover.

The oracle compared the version of the ACL that the grantee found with that of its own. It gives an inherited ACL the version of the source's ACL,
and the product gives it that of the copy or of its key edit. So the oracle cancelled every such edit.
It made the same mistake with an ACL that the key edit of a self-copy wrote to another version.

It now compares an inherited ACL by its grants, and accepts the version of the key edit. It still rejects the histories of [units-09](bug-units-09.md) and [units-10](bug-units-10.md) where the product is wrong.
