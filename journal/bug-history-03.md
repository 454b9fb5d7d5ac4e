# history-03: versionId=null acted on the current version if versioning began meanwhile

- Class: WRONG
- State: fixed
- Found by: an independent test of clients' histories
- Test: `TestNullVersionStaysTheTargetWhenVersioningBegins` (internal/gateway)
- Cost: none

An ACL edit published a private version, and deletes added markers. The version ID was dropped by the bucket's state at the start of the request, and the write followed its state at the commit.

If versioning has begun in between, an edit or self-copy now starts again, and a delete names the null version exactly.

Its case passes: only the null version changed.
