# units-07: a valid ACL edit of a grantee is cancelled

- Class: LOSS
- State: fixed
- Found by: the search of short histories
- Test: `TestReplay` (test/keysearch)
- Cost: none

After a failback, the owner granted access by a key edit, and the grantee edited the ACL of its target. On the standby the owner's edit waited for a later upload's body.
The standby cancelled the grantee's edit, so both clusters lost the grants that it had added.

`hasWithdrawnAuthority` took a snapshot, which has the version of the owner's edit and edits nothing, for that edit. It now ignores snapshots.
This was shown in the key search, not on real processes.
