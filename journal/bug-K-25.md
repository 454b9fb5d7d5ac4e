# K-25: while a large body is missing, a reader whom every version permits gets 403

- Class: WRONG
- State: open
- Found by: the limit of [access7-03](bug-access7-03.md)
- Test: `TestCeilingOfAVersionThatArrivesWithAnACLEditKeepsTheGrantsOfAllStates` (test/keysearch)
- Known issue: If a version arrives together with an edit of its ACL, and the body of a later version is missing, only its owner can read the key until that body arrives.

**Cause.** The receiver cannot tell whether the edit preceded the later version. If it followed, its grants never applied to a read without a version ID.

**Not built.** The writer would mark an ACL edit of a noncurrent version, as `Tags.ChangedNames` does for tags. An edit without the mark may also come from an earlier release, so the mark must be on the edits
of current versions, which enlarges every ordinary ACL edit in a versioned bucket.
