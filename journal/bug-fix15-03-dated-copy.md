# fix15-03-dated-copy: a self-copy whose condition may fail for its sibling replaces the tags of that sibling

- Class: SECURITY
- State: open
- Found by: an independent test of the fixes of key edits
- Test: `TestSelfCopyWithDateConditionKeepsTagsOfSibling` (internal/shard)
- Cost: none
- Known issue: If both clusters copy a versioned key onto itself during drains, and the second copy replaces the tags under a date condition or a multipart ETag, its tags win although the first copy fails that condition. A policy on tags can then make the key public. Set the tags of such keys again after the drain.

A self-copy and its tags did not ship. After a failover, the owner copied the key onto itself under `x-amz-copy-source-if-unmodified-since`, with other tags. After the drain the key had those,
and was public under an Allow or a Deny on the tag. A single store would have answered the second copy with 412.

`findInheritedChange` restricts only the ACL that such a copy states ([fix11-02](bug-fix11-02.md)).

Tags have no safe intersection: keeping fewer lifts a Deny, and taking the sibling's restores a tag that the acknowledged copy removed, as in [fix11-03](bug-fix11-03.md). No change was made.
