# admin2-01-recent-key: a forced failover can undo a permission change of release 1.0.0

- Class: SECURITY
- State: open
- Found by: a review of the fix for admin2-01
- Test: `TestForcedFailoverRecoversTheRevocationOfARecentKeyOfTheFirstRelease` (internal/control)
- Cost: none
- Known issue: If a cluster that missed changes made under release 1.0.0 is forced, changes to the ACL or CORS rules of existing buckets do not return, nor does the revocation of a key that was created within 30 s before the forced failover. Repeat those changes.

This is the remainder of [admin2-01](bug-admin2-01.md). Format 1 has neither revisions nor tombstones. Where the two catalogs differ, nothing says which group made the change,
and only a key's creation time can tell. Within the assumed clock skew, dropping the key could lock out a user whom the forced cluster has just created.
