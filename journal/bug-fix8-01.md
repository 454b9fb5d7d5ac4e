# fix8-01: a self-copy takes older tags and grants from its sibling, over a later edit of its source

- Class: SECURITY
- State: fixed
- Found by: an independent review of the fix of record2-02
- Test: `TestReplay` and `TestSearch/sibling-edits` (test/keysearch)
- Cost: none

After a failover, the new primary copied a version onto itself. After a failback, the first cluster edited that version with `If-Match` or
its version ID, and copied it too. The drain gave the second copy the tags and grants from before the edit, so a policy on a tag published it again.

Since [record2-02](bug-record2-02.md), a self-copy always took its sibling's tags, and treated a later ACL of its source as a revocation.
Such an edit writes no key edit, so it never reaches the sibling. The key search's single store had the same rule. No release has this bug.

A register of the source now wins if it was written in a later epoch than the sibling, and after the sibling's register. A grantee's edit
still only removes grants, because the sibling did not authorize it. [fix9-02](bug-fix9-02.md) narrowed this rule. [Without a second copy](bug-fix8-01-sibling-edit.md), the edit was still missing from the current version.
