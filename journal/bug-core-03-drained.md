# core-03-drained: an edit that names no state applies to what drained in before it

- Class: SECURITY
- State: open
- Found by: a review of the fix for core-03
- Test: `TestShareOfNullVersionDoesNotPublishDrainedContent` (internal/tools/simulation)
- Cost: none
- Known issue: If the drain delivers a change between a client's read and its edit, an ACL edit with `versionId=null` publishes the new content, and a self-copy that states a public ACL overwrites the revocation. Share with `If-Match` and the ETag.

The request is the same, byte for byte, as that of a client which read the key after the drain and means to share it. So the store cannot refuse one without the other.
A share with `If-Match` and the ETag gets 412. S3 has no condition on an ACL that a self-copy could use.
