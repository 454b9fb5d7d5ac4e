# fix20-grantee-copy-source: a grantee's self-copy overrides an unshipped revocation of its source

- Class: SECURITY
- State: fixed
- Found by: a review of the fix of fix20-grantee-copy
- Test: `TestGranteeCopyKeepsRestrictionsOfSource` (test/keysearch); `TestGranteeOnlyRevokesUntilTheKeyIsSettled` (test/simulation)
- Cost: applies from cluster version 4; a grantee's self-copy gets 503 while the key is unsettled

The owner made a version private, or gave it a tag that a policy denies, and that did not ship. After a failover, a user with `WRITE` on the bucket copied the key onto itself with a public ACL and no tags.
After the drain anyone could read the copy. A single store refuses it. The user could also have downloaded the version during the drain and uploaded it again. It was reproduced in memory only.

The key edit of a self-copy keeps the source's tags and ACL only if the copy inherits them. For those that it replaces, a merge cannot tell whether the source has changed since the read.

A fix of 30 lines was tried and rejected. The key edit stored the versions of the tags and the ACL that authorized the read, and a row like a sibling's kept the source's registers.
If those had changed, the copy lost the grants that the source lacked and showed its tags, with the stated ones as an alternative. Anonymous reads then failed in both histories of the test,
and the other tests of internal/shard, internal/object and internal/tools/keysearch passed. Three more histories, run in memory, showed why it is wrong:

| History | With the revocation or tag shipped first | With the attempt |
|---|---|---|
| After the user's copy, the owner also copies the key onto itself with `public-read`. The unshipped edit made the source private. | The user gets 403, and the owner's copy is public | The owner's copy is private: it restated the user's grants, so it inherits their loss |
| A policy denies everyone a tag that the key never has. The owner copies the key onto itself with new tags, and misses a tag edit. | The copy has the new tags | It shows the older tags. The merge has no policy, so it cannot tell a revocation from a harmless edit |
| After the copy, the user sets its ACL to `public-read` and deletes its tags, before or after the drain. | The copy gets 403 | Both edits succeed, and anyone can read the copy |

The first two take away a grant or a tag that the owner set, and that the current merge keeps. Exempting the owner's copies would address the second, but a rule for the first must also stop inheriting the loss.

The third holds for any rule that changes only tags and grants. Unless the bucket's ownership controls say otherwise, the user owns the copy, exactly as after a download and an upload, and may edit it.
A complete fix must therefore remove an acknowledged version or change its owner, and a download and an upload would still have the same effect.
For the same reason, delete such a copy by its version ID instead of making it private.

**Fix.** The copy is refused while the key is unsettled, if the object's ACL or tags authorize its read. The grantee can still download the stale version and upload it again. See [limits on an unsettled key](unsettled-limits.md).
