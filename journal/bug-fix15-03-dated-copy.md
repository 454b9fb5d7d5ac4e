# fix15-03-dated-copy: a self-copy whose condition may fail for its sibling replaces the tags of that sibling

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fixes of key edits
- Test: `TestSelfCopyWithDateConditionKeepsTagsOfSibling` (internal/shard), `TestSearch/tagging-copies` (test/keysearch)
- Cost: as in fix11-03; the copy shows the sibling's tags even if its date condition would have held for the sibling

A self-copy and its tags did not ship. After a failover, the owner copied the key onto itself under `x-amz-copy-source-if-unmodified-since`, with other tags. After the drain the key had those,
and was public under an Allow or a Deny on the tag. A single store would have answered the second copy with 412.

`findInheritedChange` restricted only the ACL that such a copy states ([fix11-02](bug-fix11-02.md)).

The copy now shows the sibling's tags, and keeps its own as an alternative that a policy must accept too ([fix11-03](bug-fix11-03.md)). That also covers a multipart ETag and a grantee's condition.
Storing the date would decide neither of those, and the drain can still move the sibling's date.
