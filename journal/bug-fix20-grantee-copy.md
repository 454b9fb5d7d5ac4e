# fix20-grantee-copy: a grantee's unconditional self-copy overrides the tags and ACL of a sibling

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fixes of key edits
- Test: `TestGranteeCopyKeepsRestrictionsOfSibling` (test/keysearch)
- Cost: such a copy also shows the sibling's tags, and loses the grants that it lacks, if the sibling would have let the user read it

In epoch 2 the owner copied a key onto itself, and made the copy private or gave it a tag that a policy denies. That did not ship. In epoch 3 a user with `WRITE` on the bucket, who could still read the source,
copied the key onto itself with a public ACL and new tags. After the drain anyone could read it. A single store refuses that copy, because the user may not read the current version. It was reproduced in memory only.

The merge assumed that only a self-copy with a condition can fail for a sibling. One without a condition can too, if the source's own ACL, owner or tags authorized the read.

Both now follow one rule: the copy loses the grants that the sibling lacks, shows its tags, and keeps the stated ones as an alternative. The user still owns the copy, so it can read a private one, and a second request lifts both restrictions: [fix25-02](bug-fix25-02.md) is open.
The same restriction without a sibling is [fix20-grantee-copy-source](bug-fix20-grantee-copy-source.md).
