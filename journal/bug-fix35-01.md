# fix35-01: a header edit that restates the metadata lifts stale bytes above an unshipped change

- Class: WRONG
- State: fixed
- Found by: an independent test of the attempt at client6-01
- Test: `TestHeaderEditThatRemovesExpiresStaysBeneathAnUnshippedUpload` (test/simulation)
- Cost: client6-01 is open again

An edit by version ID that only removed `Expires`, or an `mc cp --attr` that changed nothing on the stale version, superseded an unshipped upload, and undid a delete or the revocation of a tag.

**Cause.** The attempt at [client6-01](bug-client6-01.md) took these requests for restorations.

**Fix.** That attempt was reverted.

From cluster version 4 this request gets 503 while its key is unsettled, which also fixes [client6-01](bug-client6-01.md). The test requires that, and repeats the edit without a version ID.
