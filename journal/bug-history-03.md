# history-03: versionId=null acts on the current version if versioning starts meanwhile

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestNullVersionStaysTheTargetWhenVersioningBegins` (internal/gateway)
- Cost: none

The gateway dropped the version ID in an unversioned bucket, and committed under the later setting. It now keeps the null version as the target, and does not commit an edit that was evaluated before versioning began. No rerun of the original case is recorded.
