# core-03-drained: an edit that names no state applies to what drained in before it

- Class: SECURITY
- State: remainder outside the fault model
- Found by: a review of the fix for core-03
- Test: `TestShareOfNullVersionDoesNotPublishDrainedContent`, `TestSelfCopyDoesNotRestateGrantsThatTheDrainHasJustReplaced`, `TestShareAfterTheWindowDetectsDrainedContentByItsETag` (test/simulation)
- Cost: none
- Known issue: An ACL edit with `versionId=null`, or a self-copy that states grants, takes effect if it arrives over two minutes after the drain replaced what its client had read. Share with `If-Match` and the ETag, or use a strict bucket.
- Remainder: An ACL edit with `versionId=null`, or a self-copy that states grants, takes effect if it arrives over two minutes after the drain replaced what its client had read. Share with `If-Match` and the ETag.

The request is the same, byte for byte, as that of a client which read the key after the drain and means to share it. So the store cannot refuse one without the other.
A share with `If-Match` and the ETag gets 412. S3 has no condition on an ACL that a self-copy could use.

**Mitigation.** That argument holds only for a request of any age. For two minutes after the merge, the share gets 412 and the self-copy adds no grant. See [replaced state](replaced-state.md).
