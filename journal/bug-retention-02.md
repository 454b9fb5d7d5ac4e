# retention-02: a self-copy publishes the owner's unshipped upload

- Class: SECURITY
- State: fixed
- Found by: an independent test of failovers
- Test: `TestSelfCopyOfAGranteeDoesNotPublishAnUnshippedUpload` (test/simulation)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

In an unversioned bucket, the copy was authorized by the stale record but committed as an unbound edit. Its ACL now carries a delegation, as in [22.3](bug-22.3.md). Its case passes on real processes.
