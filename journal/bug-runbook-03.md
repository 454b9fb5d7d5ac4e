# runbook-03: `restore` publishes an object through a revoked tag

- Class: SECURITY
- State: fixed
- Found by: an independent test of the operator's procedures
- Test: `TestRestoredTagsGrantNothingUntilTheyAreSet`, `TestRestoreRefusesANameThatPublishesTheObject` (test/simulation)
- Cost: under a policy with a `Deny` for a tag, only the bucket's owner can read a restored object until its tags are set

A superseded upload had the tag `audience=everyone`, which the owner revoked on the new primary. `restore` reported a private object, and an anonymous read returned it.

**Cause.** The protections of [undo7-02](bug-undo7-02.md) and [access8-01](bug-access8-01.md) applied only to held copies. A retained copy never gets an edit of the new primary either.

**Fix.** Every restored object has [unconfirmed tags](unconfirmed-tags.md).

A new name can publish an object too, if the policy protected it by its prefix. `restore` now refuses a name that anonymous users may read, unless they may read the old one too.
It does not compare the access of named users: the operator chooses the name, and may choose it for them.

**Independent test.** Unconfirmed tags granted nothing, but the check of the new name missed policies with a condition on the client: [recovery11-03](bug-recovery11-03.md).
