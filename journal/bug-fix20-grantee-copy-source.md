# fix20-grantee-copy-source: a grantee's self-copy overrides an unshipped revocation of its source

- Class: SECURITY
- State: open
- Found by: a review of the fix of fix20-grantee-copy
- Test: `TestGranteeCopyKeepsRestrictionsOfSource` (internal/tools/keysearch)
- Cost: none
- Known issue: If an unshipped ACL or tag edit revokes a user's read access to a version, and the user may write to the bucket, the user can copy the key onto itself with a new ACL or new tags during the drain. The copy keeps those, and can be public. Revoke the write access too, and check the key after the drain.

The owner made a version private, or gave it a tag that a policy denies, and that did not ship. After a failover, a user with `WRITE` on the bucket copied the key onto itself with a public ACL and no tags.
After the drain anyone could read the copy. A single store refuses it. The user could also have downloaded the version during the drain and uploaded it again. It was reproduced in memory only.

The key edit of a self-copy keeps the source's tags and ACL only if the copy inherits them. For those that it replaces, a merge cannot tell whether the source has changed since the read.
A fix must store what authorized the copy, as `ACL.Delegation` does for an edit. That was not attempted.
