# fix25-02: a grantee's second request lifts the restrictions that its self-copy gets from a sibling

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix of fix20-grantee-copy
- Test: `TestEditOfGranteeCopyKeepsRestrictionsOfSibling` (test/keysearch)
- Cost: applies from cluster version 4; a grantee's self-copy gets 503 while the key is unsettled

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

**Fix.** The first copy is [refused](unsettled-limits.md), so the grantee owns no version to edit. A copy that was accepted before cluster version 4 still has this defect.
