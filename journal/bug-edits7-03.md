# edits7-03: a long multipart self-copy undoes a revocation that drains in while it runs

- Class: SECURITY
- State: fixed
- Found by: an independent test
- Test: `TestLongMultipartSelfCopyKeepsARevocationThatDrainsBeforeItsCompletion` (test/simulation)
- Cost: none

During an outage, a client started a multipart copy of a public object onto itself, and restated its ACL. An unshipped revocation then drained in. A completion
over two minutes later made the object public again. `If-Match` did not help, because a revocation keeps the ETag.

**Cause.** By then the key was settled, so the completion was an ordinary upload, and its [replaced state](replaced-state.md) had expired. But the client stated the grants at the creation, before the drain.

**Fix.** Each part records whether the upload restates the grants of its source. If it did so while the key was unsettled, the completion keeps only those that the source still has.
