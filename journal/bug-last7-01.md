# last7-01: a multipart self-copy undoes a tag edit that drains in while it runs

- Class: SECURITY
- State: fixed
- Found by: an independent test
- Test: `TestMultipartSelfCopyKeepsATagEditThatDrainsBeforeItsCompletion` (test/simulation)
- Cost: none

A policy let everyone read objects with `audience=public`. The old primary changed that tag to `family`, and did not ship the edit. On the new primary, a client started a multipart header edit with the tags that it saw.
After the drain, another user's read got 403. After the completion it got 200. A copy that completed before the drain kept the edit. This occurs with and without versioning.

The [guarantees](../docs/guarantees.md) count such a copy as a copy onto itself, which leaves the tags alone. CreateMultipartUpload has no tagging directive, so a client can keep the tags only by restating them.

**Cause.** The completion of a settled key is an ordinary upload, with the tags of its creation. For the same case [edits7-03](bug-edits7-03.md) made each part record whether the upload restates the grants, but not the tags.

**Fix.** Each part records that for the tags too. If the upload restated them while the key was unsettled, the completion takes the tags that the source has then, with their alternatives, as CopyObject does.
