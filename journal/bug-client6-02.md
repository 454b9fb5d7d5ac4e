# client6-02: a header edit that a client sends as a multipart copy supersedes an unshipped upload or delete

- Class: LOSS
- State: open
- Found by: an independent test of the clients
- Test: `TestMultipartSelfCopyStaysBeneathAnUnshippedUpload` (internal/tools/simulation)
- Cost: none
- Known issue: `aws s3 cp` and boto3's `copy` from 8 MiB, and `mc cp` above 64 MiB, edit headers with a multipart copy. During a drain, that supersedes an unshipped upload or delete of the key with the older bytes. The upload remains as a noncurrent version, or as a retained copy for seven days. Edit headers with one CopyObject request, such as `aws s3api copy-object`.

After a failover, each of the three clients edited a header of a large object. The old bytes replaced the unshipped upload in 12 of 12 cases, and the deleted object was back in 12 of 12.

**Cause.** The clients copy the key onto itself in parts. The completion is an ordinary upload of the new epoch, so it is ordered after every unshipped change.

**The attempt.** A prototype gave the completion `Content.Source`, which places a self-copy directly above its source.
In a versioned bucket the unshipped upload stayed current, but the completed upload stayed open: its tombstone does not name a version with a source.
In an unversioned bucket the completion got 503, because a key with one record has no position beneath the unshipped change.

**Why it is open.** A part does not record the content and the range that it copied, so a completion cannot tell a header edit from an append or a restoration.
The merge rules also assume that no self-copy is a multipart upload. Turning the completion into an edit would keep the old ETag, and a repeated completion would fail.
Refusing the copy would block these edits until the old primary returns.
