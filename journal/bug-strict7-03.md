# strict7-03: an edit in a strict bucket also changes a noncurrent version

- Class: WRONG
- State: open
- Found by: an independent test
- Test: `TestEditInAStrictBucketChangesNoNoncurrentVersion` (test/simulation)
- Known issue: In a strict, versioned bucket, the owner's edit of tags or the ACL before the drain also changes the last shipped version, even if an unshipped upload has replaced it. A grant then covers both versions. Name the version in the edit to avoid that.

Version 1 ships, version 2 does not, and after the failover the owner sets `public-read` without a version ID. After the drain both versions are public. A single store would share only version 2.
The current version is always right. An available bucket [documents](../docs/versioning.md#across-a-failover) this result, because its client has seen version 1. A strict bucket has shown it to nobody.

**Cause.** The edit writes the registers of the version that it finds, and its key edit carries it to the version that drains in. The merge cannot take the first write back.

| Option | Why not yet |
|---|---|
| Refuse the edit until the key is settled | One condition in `isStateIndependent`, but the owner's tag and ACL edits, including revocations, must proceed during an outage |
| Refuse only an edit that adds a grant | It closes the exposure but not the tags, and blocks the owner's canned ACL edits |
| Store only the key edit, and derive its target | It needs a new flag in the command and another merge rule |
