# clients-05: s3cmd modify gets 501

- Class: PROMISE
- State: fixed
- Found by: an independent test of clients
- Test: `TestProtocol/SelfCopyAcceptsEchoedHeaders` (test/protocol)
- Cost: none

s3cmd sends the headers of a HEAD response back in its self-copy. For an object with a tag or an expiry they include `x-amz-tagging-count` or `x-amz-expiration`, which were refused as unknown features. Both are now ignored.

Its case passes on real processes.
