# client5-04: an edit of a replaced version overtakes the upload that replaced it

- Class: SECURITY
- State: fixed
- Found by: an independent test of the clients
- Test: `TestPeerShowsNoEditFromAfterAVersionsReplacement`, `TestCeilingOutlastsAFailoverAndEndsWithALocalEdit` and the property `access` of `TestSearch` (test/keysearch)
- Cost: a grant or a tag that shortly preceded a large overwrite also counts on the other cluster only when that body arrives

A policy allowed anonymous reads of the current version if it had the tag `scan=clean`. A large upload replaced an untagged version, which then got that tag by its ID.
The primary never served it. The standby did so until the large body arrived, and after a failover for the whole outage. A grant by version ID did the same.

**Cause.** `planUnit` merges every offer that changes only metadata at once, even for the version that the receiver still shows as current.

**Attempt.** Commit c2f270d3 kept such an edit as a pending offer, and authorized requests against both the stored and the edited record. That stopped the reported cases.
But a tag, or an ACL that also grants, can be a revocation, and the pending offer was then its only copy. An independent test showed four regressions on real processes:

- Deleting the revoked version made it readable again, because its tombstone replaced the pending offer.
- A revoked user who owned the missing version regained access after a failover, and could overwrite the ACL.
- A self-copy published the revoked version until the old primary returned, and a rebuild did so for good.
- The waiting grant made the missing body urgent, which delayed [other revocations](bug-fix29-01.md).

Undoing a revocation is worse than showing early a version that its owner has chosen to share, so the change was reverted.
It also left a version that is uploaded, replaced and edited while an earlier backlog ships: if that waited for its replacement, a key whose every version is edited would never ship.

**Fix.** From cluster version 4 the edit still merges at once, but the [access ceiling](access-ceiling.md) keeps it from permitting a read of the current version. Reads by version ID see it, as on the primary.
