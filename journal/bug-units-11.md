# units-11: a self-copy keeps a revoked grant on one cluster

- Class: SECURITY
- State: fixed
- Found by: the search of short histories, with higher bounds
- Test: `TestReplay` (test/keysearch)
- Cost: none

The old primary narrowed an ACL and then made it private, and neither change shipped. On the new primary a grantee edited the ACL, and the owner
copied the key onto itself with its grants restated. The two changes drained in separately. The copy ended private on the old primary, and kept the grantee's grant on the new one.

The first change cancelled the grantee's edit, and the copy inherited that. The second changed the grants of the cancelled edit, but not its version.
The copy inherited a cancellation only once.

It now inherits the cancelled edit again whenever that has a later write beneath it. This was shown in the key search, not on real processes.
