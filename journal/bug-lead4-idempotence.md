# lead4-idempotence: a repeated merge cancels a grantee's edit that the first merge had kept

- Class: WRONG
- State: fixed
- Found by: a long run of `TestDelegationsConvergeAndSurviveEncoding`
- Test: `TestMergeCancelsEditBeneathBoundOneInOneStep` (internal/object)
- Cost: a merge reviews the ACL at least once more if a bound edit lies above a grantee's edit

Grantees edited one ACL in five epochs without a drain, some of them with a condition. Merging the same offer a second time changed the record, and could remove a grant.
So the clusters could differ according to how often each had received it. It was shown on records only, and no release has it.

A grantee's edit beneath a bound one is stored twice: as the base of that edit, and in `Record.Unbound`. The two lie above different writes, and a merge could cancel only the second.
The next merge took both for states of one edit, and cancelled the first too.

`Merge` now merges its result with itself until nothing changes. A search that merged every pair of states found 11 such pairs in 117,000 histories before the fix, and none in 118,000 after it.
