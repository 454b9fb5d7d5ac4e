# fix25-02: a grantee's second request lifts the restrictions that its self-copy gets from a sibling

- Class: SECURITY
- State: open
- Found by: an independent test of the fix of fix20-grantee-copy
- Test: `TestEditOfGranteeCopyKeepsRestrictionsOfSibling` (internal/tools/keysearch)
- Cost: none
- Known issue: If an unshipped self-copy revokes a user's read access to a key, and the user may write to the bucket, the user can copy the key onto itself during the drain. The user owns that copy, and can make it public with a second request. Revoke the write access too, and delete such a copy by its version ID.

In epoch 2 the owner copied a public key onto itself, as private or with a tag that a policy denies. That did not ship. In epoch 3 a user with `WRITE` on the bucket copied the key onto itself, and sent one more request.
After the drain, reads of four keys on both clusters gave:

| The owner's copy | The user's second request | Anonymous GET | The user's GET |
|---|---|---|---|
| Private | None | 403 | 200 |
| Private | A public ACL | 200 | 200 |
| Denied tag | None | 403 | 403 |
| Denied tag | New tags, or another self-copy with new tags | 200 | 200 |

If epoch 2 drains first, all of those requests get 403. The user could also have downloaded the version during the drain and uploaded it again.

The fix of [fix20-grantee-copy](bug-fix20-grantee-copy.md) restricts the copy's grants and tags, but the user still owns it. For an owner's edit `findAuthority` returns only the content register, so the merge has no delegation to cancel,
and the edit is later than the restriction. A second self-copy has the first as its source and no sibling, so it keeps the tags that it states.

No fix was attempted. As the attempt in [fix20-grantee-copy-source](bug-fix20-grantee-copy-source.md) showed, a complete one must remove an acknowledged version or change its owner.
