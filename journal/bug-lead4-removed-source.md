# lead4-removed-source: a self-copy loses the tags of its sibling if its source was removed

- Class: SECURITY
- State: fixed
- Found by: a review of the fix of fix11-03
- Test: `TestReplay` (test/keysearch)
- Cost: none

After a failover, the new primary copied a key onto itself, tagged the copy and removed the source. After a failback, the first cluster copied that source again.
After the drain the current version lacked the tag, so a Deny on it would not have applied. This was shown in the key search, not on real processes. No release has this bug.

`endInheritance` marks a removed source by giving its tags the version of the copy. `mergeSiblingTags` took that for a later edit by the owner, which overrides the sibling.

`deriveCopy` now ignores that mark if there is a sibling. The single store of `TestKeyEditsConvergeToASingleStore` had the same mistake, and now agrees with the key search's oracle.
