# fix28-02: a header edit by mc rises above the upload that its own pull brings

- Class: WRONG
- State: fixed
- Found by: an independent test of the fix for client5-01
- Test: `TestHeaderEditFailsIfItsPullReplacesTheNamedVersion` (test/simulation)
- Cost: during a drain, the restoration of a version with new metadata can get 412 once

A self-copy named the version that its client had seen as current. Its pull brought a newer upload or a delete marker, so the copy counted as a restoration and made the stale bytes current.

**Fix.** If the named version was current until the request's own pull, the answer is 412, as for `versionId=null`. A change that arrives before the request [remains open](bug-fix28-02-drained.md).
