# access8-01: an undo loses a tag edit that no held copy has

- Class: SECURITY
- State: fixed
- Found by: the remainder of [undo7-02-rest](bug-undo7-02-rest.md), confirmed by an independent test
- Test: `TestUndoExposesNoUnshippedKeyWhoseTagsWereEdited`, `TestUndoExposesNoKeyWhoseEditedCopyWasEvicted` (test/simulation)
- Cost: as for [runbook-03](bug-runbook-03.md)

A policy let everyone read the bucket, except for objects with `audience=family`. The old primary had an unshipped upload of a new key. During the outage the owner set that tag and then deleted the key.
After the drain, `drain undo` reported a private object, and an anonymous read got 200. With a shipped upload, or in a versioned bucket, it got 403.

**Cause.** A delete overwrites every register, and the shard holds a copy only of a record with content. The edit of a key without content is therefore in no copy.
Likewise, an edit that a delete has overwritten before it shipped is in the copy of one cluster only, and the undo uses the other cluster's if that one was evicted.

**Fix.** From cluster version 5, a restored object has [unconfirmed tags](unconfirmed-tags.md), with or without `--accept-tags`. The edit is still lost, but the object stays private. Both tests now require that.

**The first fix,** which still applies below that version. The nodes lack the evidence, so they ask the operator: under a policy in which a `Deny` for a tag limits an `Allow`, no held copy is restored without `--accept-tags`. With it the edit is still lost.

| Other fix | Why it was not made |
|---|---|
| Hold the edit of a key without content, and merge it as a predecessor | The listing, the reports and the choice of a source assume that a copy is content or a marker. It does not cover an eviction |
| Let the tags of every restored object match each `Deny` | Under such a policy nobody, not even the owner, could read a restored object until its tags were set again |
| Do that only where an edit may be lost | Nothing records such an edit, so that is every unshipped upload, and every key of a shard that has evicted a copy |

**Independent test.** The changed tests require more of the access, but a 403 no longer shows that an edit was restored, so they now read the tags too.
