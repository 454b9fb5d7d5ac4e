# last7-01: a multipart self-copy undoes a tag edit that drains in while it runs

- Class: SECURITY
- State: open
- Found by: an independent test
- Test: `TestMultipartSelfCopyKeepsATagEditThatDrainsBeforeItsCompletion` (test/simulation)
- Cost: none
- Known issue: A multipart copy onto itself that restates the tags during an outage, and completes after the key has drained, undoes an unshipped tag edit. Under a policy that tests `s3:ExistingObjectTag`, that can publish the object. Set the tags again after such a copy, or use a strict bucket.

A policy let everyone read objects with `audience=public`. The old primary changed that tag to `family`, and did not ship the edit. On the new primary, a client started a multipart header edit with the tags that it saw.
After the drain, another user's read got 403. After the completion it got 200. A copy that completed before the drain kept the edit. This occurs with and without versioning.

The [guarantees](../docs/guarantees.md) count such a copy as a copy onto itself, which leaves the tags alone. CreateMultipartUpload has no tagging directive, so a client can keep the tags only by restating them.
[Edit headers](../docs/applications.md#edit-headers) promises to keep them only for a completion while the key is unsettled.

**Cause.** The completion of a settled key is an ordinary upload, with the tags of its creation. For the same case [edits7-03](bug-edits7-03.md) made each part record whether the upload restates the grants, but not the tags.
