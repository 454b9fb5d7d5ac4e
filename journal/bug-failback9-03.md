# failback9-03: a standby showed a grant on a `null` version before the body of its replacement

- Class: PROMISE
- State: fixed
- Found by: an independent test, in about 1 of 30,000 sampled histories of the key search
- Test: `TestGrantOnANullVersionWaitsForTheBodyOfItsReplacement` (test/keysearch)
- Cost: such an edit waits for the later body, as it does on a named version

Cluster a had an unshipped private upload. On the new primary, the owner made the key public and then replaced it with a private upload. During the drain, a showed its own upload as public before the later body arrived.
The access ceiling refused an anonymous read without a version ID throughout.

**Cause.** `mayHaveReplacedPresent` let a key edit merge at once if the present `null` version was its target, whether the edit revoked or granted.

**Fix.** From cluster version 5 that exception holds only for a revocation.

**Independent test.** On separate processes the old primary's `null` version kept its private ACL, where 5a4f9e05 showed the grant.
