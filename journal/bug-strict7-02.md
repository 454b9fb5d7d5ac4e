# strict7-02: an edit in a strict bucket names a stale version

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestEditInAStrictBucketNamesNoStaleVersion` (test/simulation)

In a strict, versioned bucket, PutObjectTagging and PutObjectAcl without a version ID returned in `x-amz-version-id` a version that an acknowledged upload had replaced.
A client that then read or shared that ID got the earlier content. A history of boto3 requests across failovers showed it for 58 of 360 keys.

**Cause.** The owner's edit proceeds without evidence, and its response named the version that the shard found.

**Fix.** Without evidence, the response names only a version of the current epoch. An edit of a key that has yet to drain already had no version ID.
