# client6-01: a restore by `mc cp --version-id` is undone by an older upload or delete

- Class: WRONG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestSelfCopyThatRestatesTheMetadataWaitsUntilItCanRestore` (test/simulation)
- Cost: applies from cluster version 4; that request gets 503 while the key is unsettled, and so does an edit that names the current version and only removes `Expires` or changes the ACL

After a failover, mc restored the version that was current on the new primary. The drain then made an unshipped upload or delete marker current, in 12 of 12 cases.

**Cause.** mc sends `x-amz-metadata-directive: REPLACE` with the version's own headers. Since [client5-01](bug-client5-01.md), that counts as a header edit, which stays beneath unshipped changes. It is a regression from that fix.

**Attempt.** A copy that restated the version's headers and tags counted as a restoration. That fixed this case, but a header edit can be the same request, and it then lifted stale bytes above an unshipped change.
That is the worse error, so the attempt was reverted: see [fix35-01](bug-fix35-01.md).

**Fix.** No merge rule can serve both meanings, so the request is refused without effect until the key is settled. The message says how to restore at once. See [carried state](carried-state.md).
