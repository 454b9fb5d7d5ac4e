# core-03: the documented safe share publishes unseen content

- Class: SECURITY
- State: fixed
- Found by: an independent test of the core
- Test: `TestShareOfNullVersionDoesNotPublishPulledContent`, `TestSelfCopyDoesNotUndoThePulledRevocation` (test/simulation)
- Cost: a grantee's edit with `versionId=null` gets 412 if its authorization pulls other content

An ACL edit with `versionId=null` and a self-copy that restates a public ACL both pulled the key before they were evaluated. So the first was bound to content that
its user had not seen, and the second no longer restated anything and undid the revocation. 10 of 10 keys of each kind became public.

The owner's edit with `versionId=null` now pulls only if it finds no object or merely revokes. A read that pulls also returns the record from before the pull.
A self-copy that restates that record's grants keeps the pulled ones, and an edit that names no content is refused if the content changed.
The documented share now names the ETag. [core-03-drained](bug-core-03-drained.md) is what remains.
