# client5-04: an edit of a replaced version overtakes the upload that replaced it

- Class: SECURITY
- State: fixed
- Found by: an independent test of the clients
- Test: `TestEditOfReplacedVersionWaitsExceptForItsRevocations` (internal/tools/keysearch)
- Cost: such an edit waits for the body of the current version, and a standby's read looks for pending offers while its shard has any

A policy allowed anonymous reads of the current version if it had the tag `scan=clean`. A large upload replaced an untagged version, which then got that tag by its ID.
The primary never served it. The standby did so until the large body arrived, and after a failover for the whole outage. A grant by version ID did the same.

`planUnit` merged every offer that changed only metadata at once, even for the version that the receiver still showed as current.

That offer now waits if it has tags or a new grant from after the version's replacement. An ACL that only removes grants still merges at once. The offer is stored as pending,
and authorization needs both the stored and the edited record, on a standby too. So a revocation by a tag, or by an ACL that also grants, is not delayed.
Until the offer merges, reads show the earlier tags and ACL, a copy takes those tags, and a rebuild of the sender discards the offer.
The rule applies from cluster version 3. [Some cases remain](bug-client5-04-intermediate.md).
