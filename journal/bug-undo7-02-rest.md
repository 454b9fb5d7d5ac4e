# undo7-02-rest: an undo loses a tag edit that was made on older content

- Class: SECURITY
- State: open
- Found by: the remainder of [undo7-02](bug-undo7-02.md), confirmed by an independent test
- Test: `TestUndoKeepsATagEditThatWasMadeOnOlderContent` (test/simulation)
- Cost: none
- Known issue: If an unversioned key with an unshipped upload is tagged and then deleted on the new primary, `drain undo` restores that upload without the tag edit. A policy that allows reads except for that tag then publishes it. Keep the prefix denied until you have checked the restored tags.

A policy let everyone read the bucket, except for objects with `audience=family`. During an outage the owner set that tag and then deleted the key. The old primary had an unshipped upload of it.
`drain undo` reported a private object, and another user's read got 200. Without the unshipped upload, or in a versioned bucket, it got 403.

The [guarantees](../docs/guarantees.md) order the tag edit after the upload, so the deleted object had that tag. The [undo](../docs/operations.md#undo-deletes-after-a-failover) promises the content with its tags.

**Cause.** The edit is only in the held copy of the older content, and the undo restores the newest. The empty alternative tag set stops an `Allow` that needs a tag, but matches no `Deny` that names one.
