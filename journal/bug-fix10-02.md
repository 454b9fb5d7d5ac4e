# fix10-02: a second edit erases the mark of the owner's edit, so a self-copy gets back replaced tags

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix9-02
- Test: `TestReplay` and `TestSearch/sibling-tags` (test/keysearch)
- Cost: in a versioned bucket, tags that a grantee or an edit with a date condition wrote store one more version

After a failover, the new primary copied a key onto itself. After a failback, the owner replaced a tag with `If-Match`, a grantee set it again,
and the owner copied the key. The drain restored the first tag, on which a policy published the key. No release has this bug.

The mark of [fix9-02](bug-fix9-02.md) belonged to a register's last write, so any unmarked write erased it. An unconditional edit had none, and was lost
too if its target was a later upload. The key search's single store overwrote its marks in the same way.

The marks are gone. An edit with `If-Match` [has its own key edit](bug-fix8-01-sibling-edit.md), which no later write replaces. Of the owner's other tag edits, the latest wins.
A grantee's tags keep the version of the owner's edit beneath them. If that would have won, the copy keeps only the tags that the source and the sibling share.
