# connectors-11: a mirror keeps wrong grants after a change of the public access block

- Class: WRONG
- State: fixed
- Found by: an independent test of the connectors
- Test: `TestChangeOfEffectiveGrantsAsksConsumersForAnInventory` (test/simulation)
- Cost: such a change makes each consumer take an inventory. A cursor is up to 7 characters longer

A consumer read public objects while `IgnorePublicAcls` was set. After its removal the objects were public, and the consumer still had no grants for them.

**Cause.** Events show the effective grants and owner, by the bucket's settings at the time of the read. A change of those settings changes no record, so it had no event.

**Fix.** A cursor carries a checksum of those settings, and a read under other settings says `reconcile`. That includes `BucketOwnerEnforced`, and the policy and ACL of a bucket without ownership controls, which decide the effective owner.
A cursor of an earlier release has no checksum, and adopts the present one. Notifications carry no grants, and are unchanged.

**Independent test.** The original case passes, but an access ceiling still changes access without an event ([feed11-04](bug-feed11-04.md), open).
