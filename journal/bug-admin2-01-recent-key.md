# admin2-01-recent-key: a forced failover can undo a permission change of release 1.0.0

- Class: SECURITY
- State: fixed
- Found by: a review of the fix for admin2-01
- Test: `TestForcedFailoverRecoversTheRevocationOfARecentKeyOfTheFirstRelease`, `TestForcedFailoverIntersectsTheUnorderedBucketPermissionsOfTheFirstRelease` (internal/control)
- Cost: a key that was created within 30 s of the forced failover, or a grant or CORS rule that only one group has, may have to be created again

This was the remainder of [admin2-01](bug-admin2-01.md). Format 1 has neither revisions nor tombstones. Where two catalogs differed, nothing said which group had made the change, and the merge kept the new group's state.

**Fix.** The merge takes the more restrictive state, and the returning node logs it. It revokes a key within the clock skew of the forced epoch, unless the key's revision shows that the new group created it. It intersects ACLs and CORS rules that have no revision on either side.

The submitter computes the intersection, because the effect of `RecoverBuckets` is released. One fixed revision for it would let the first returning node decide, although that may lag.
So the intersection carries its submitter's catalog revision, and a node with a later catalog intersects again.
