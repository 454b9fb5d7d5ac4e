# fix9-02: an edit by version ID and a self-copy together undo an unshipped revocation of the sibling

- Class: SECURITY
- State: fixed
- Found by: an independent review of the fix of fix8-01
- Test: `TestReplay` and `TestSearch/sibling-grants` (test/keysearch)
- Cost: 16 bytes for each record in memory, and one stored byte for a marked register

After a failover, the new primary made a key private with a self-copy. After a failback, the first cluster narrowed the source's ACL by its
version ID, and copied the key with the remaining grants restated. The drain left it public. A revoked grantee's tags likewise replaced the owner's.

Since [fix8-01](bug-fix8-01.md), any later write of the source overrode the sibling. A register did not show how or by whom it was written.
The key search's single store had the same rule, and no grantee edited tags there. No release has this bug.

The gateway then marked the edits that may override a sibling, with `OverridesSibling`. Their user must be one whom the bucket authorizes.
An ACL edit must be bound and name no version ID. A tag edit may be bound or name one. Any other ACL edit of the source only removes grants
from the copy, so a grant by version ID does not reach it. Any other tag edit of the source gives way to the sibling's tags.
[fix10-02](bug-fix10-02.md) replaced these marks.
