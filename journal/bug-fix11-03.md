# fix11-03: a self-copy loses a tag that a policy denies, if a tag edit may not be valid for its sibling

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix10-01
- Test: `TestEditWithDateConditionKeepsTagsOfSibling` (test/keysearch), `TestPolicyMustAcceptEveryTagSet` (internal/bucket/policy)
- Cost: such a copy stores both tag sets until its tags are replaced, and a policy is evaluated once for each

A policy denied reads of objects with a tag. After a failover, the new primary copied a key onto itself and set that tag. After a failback, the first cluster replaced
the tags under `If-Unmodified-Since` and copied the key. After the drain the current version had no tags, and was public. A single store would have refused the edit.

`mergeSiblingTags` kept the tags that the source and the sibling had in common. That is safe under an Allow on a tag, but not under a Deny.
No single set is safe under both: the sibling's restores a tag that the acknowledged edit removed, and the source's lets a revoked grantee set them.

The copy now shows the sibling's tags, and keeps the source's in `Tags.Alternatives`. A Deny applies if it matches either set. An Allow or a lifecycle rule must match both.
The next write of tags replaces both, and they are erased like any replaced tags. A copy or a restoration of the version carries both, or it would lift the Deny.

The key search's oracle now has that rule in place of the intersection, and compares the alternatives too.
