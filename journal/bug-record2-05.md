# record2-05: a key edit publishes a deleted null version while its replacement ships

- Class: SECURITY
- State: fixed
- Found by: an independent check of random histories against a model
- Test: `TestReplay` and `TestSearch/null-removals` (test/keysearch)
- Cost: a self-copy beneath the peer's current version waits for the body of a new current version, as a plain key edit does

A private null version had not shipped. The new primary deleted it by its ID, copied the key onto itself as public, and uploaded a large null version.
The standby served the deleted version to anyone until that body arrived. PutObjectAcl did the same if a small named version followed the upload.

The null version has one row, so the upload had overwritten the delete. The standby kept the old row while it lacked the new body,
and took it for the edit's target. It had the delete's own tombstone, but the choice of targets ignored that.

The tombstone of a later null version now ends the stored one as a target. And a self-copy no longer takes its key edit past the wait for the current version.

The key search missed it because it could delete only a version that the primary showed, and stopped at two writes.
It now has the step `delete@null`, and the space `null-removals` with four writes.
