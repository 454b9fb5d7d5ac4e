# fix11-03: a self-copy loses a tag that a policy denies, if a tag edit may not be valid for its sibling

- Class: SECURITY
- State: open
- Found by: an independent test of the fix for fix10-01
- Test: `TestEditWithDateConditionKeepsTagsOfSibling` (internal/tools/keysearch)
- Cost: none
- Known issue: If both clusters copy a versioned key onto itself during drains, the second copy can lose tags, so a Deny on a tag stops applying. It takes a tag edit of the source that has a date condition or a multipart ETag, or that a grantee overwrote. Set the tags of such keys again after the drain.

A policy denied reads of objects with a tag. After a failover, the new primary copied a key onto itself and set that tag. After a failback, the first cluster replaced
the tags under `If-Unmodified-Since` and copied the key. After the drain the current version had no tags, and was public. A single store would have refused the edit.

`mergeSiblingTags` keeps the tags that the source and the sibling have in common. That is safe under an Allow on a tag, but not under a Deny.

Taking the sibling's tags would restore a tag that the acknowledged edit removed, which an Allow then publishes. Taking the source's would let a revoked grantee set them.
The owner's tags beneath a grantee's edit are not stored, and storing them would keep replaced values past their erasure. No change was made.
