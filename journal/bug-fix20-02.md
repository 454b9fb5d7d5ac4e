# fix20-02: a user who may not read tags can copy a version's alternative tags

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fixes of key edits
- Test: `TestCopyOfAlternativeTagsNeedsPermissionToReadTags` (test/keysearch)
- Cost: a copy is authorized once more for each alternative

A public version showed no tags, and had `t=secret` as an alternative. A user with only `READ` copied it to a bucket of their own, and could then test the hidden value with a policy there. No release has alternatives.

A copy takes the alternatives with the tags, but its permission checks looked only at the tags that requests show.

The permission to read the source's tags is now needed if it has any tag set, also for a self-copy. The destination must permit each set, so `s3:PutObjectTagging` and conditions on `s3:RequestObjectTag` apply to the alternatives too.
