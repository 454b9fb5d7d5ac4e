# client6-01: a restore by `mc cp --version-id` is undone by an older upload or delete

- Class: WRONG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestSelfCopyThatRestatesTheMetadataRestoresItsVersion` (internal/tools/simulation)
- Cost: an `mc cp --attr` that changes no header is the same request, so it also restores its version

After a failover, mc restored the version that was current on the new primary. The drain then made an unshipped upload or delete marker current.

**Cause.** mc sends `x-amz-metadata-directive: REPLACE` with the version's own headers. Since [client5-01](bug-client5-01.md), that counted as a header edit, which stays beneath unshipped changes.

**Fix.** A copy that names a version is a restoration if it has that version's headers and tags, and states no ACL. The comparison allows for what mc does to them: it drops `Expires`, and adds the tag count as user metadata.
