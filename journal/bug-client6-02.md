# client6-02: a header edit that a client sends as a multipart copy supersedes an unshipped upload or delete

- Class: LOSS
- State: fixed
- Found by: an independent test of the clients
- Test: `TestMultipartSelfCopyStaysBeneathAnUnshippedUpload` (test/simulation), `TestMultipartHeaderEditsStayBeneathUnshippedChanges` (test/interop)
- Cost: none

After a failover, each of the three clients edited a header of a large object. The old bytes replaced the unshipped upload in 12 of 12 cases, and the deleted object was back in 12 of 12.

**Cause.** The clients copy the key onto itself in parts. The completion is an ordinary upload of the new epoch, so it is ordered after every unshipped change.

**The attempt.** A prototype gave the completion `Content.Source`, which places a self-copy directly above its source.
In a versioned bucket the unshipped upload stayed current, but the completed upload stayed open: its tombstone does not name a version with a source.
In an unversioned bucket the completion got 503, because a key with one record has no position beneath the unshipped change.

**Fix.** A part that is copied from its own key records the content version and the offset. If the parts of a completion are the whole current content of an unsettled key,
the completion runs as CopyObject would and then aborts the upload. See [multipart self-copies](multipart-self-copies.md).
