# undo7-02-rest: an undo loses a tag edit that was made on older content

- Class: SECURITY
- State: fixed
- Found by: the remainder of [undo7-02](bug-undo7-02.md), confirmed by an independent test
- Test: `TestUndoKeepsATagEditThatWasMadeOnOlderContent` (test/simulation)
- Cost: the restore of a `null` version reads the records of the key's older held copies

A policy let everyone read the bucket, except for objects with `audience=family`. During an outage the owner set that tag and then deleted the key. The old primary had an unshipped upload of it.
`drain undo` reported a private object, and another user's read got 200. Without the unshipped upload, or in a versioned bucket, it got 403.

The [guarantees](../docs/guarantees.md) order the tag edit after the upload, so the deleted object had that tag. The [undo](../docs/operations.md#undo-deletes-after-a-failover) promises the content with its tags.

**Cause.** The edit is only in the held copy of the older content, and the undo restores the newest. The empty alternative tag set stops an `Allow` that needs a tag, but matches no `Deny` that names one.

**Fix.** The restore merges the records of the older held `null` versions into the newest, by the ordinary merge rule. A held copy now keeps which of its edits are bound, and the edits beneath those, so a bound edit does not reach other content.

**Limit.** An edit that no held copy has is still lost: one whose copy was evicted, or one of a key that answered 404. That is [access8-01](bug-access8-01.md). Tags that match every `Deny` would cover those too,
but would refuse the owner's reads of every restored object under such a policy.
