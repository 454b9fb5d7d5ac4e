# tenants-06: an unsigned header overrides the durability that a link signs

- Class: PROMISE
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestProtocol/LinksKeepTheirDurability` (test/protocol)
- Cost: an unsigned `one-cluster` gets 403 where the bucket or the operation implies both clusters

A link with `x-epochstore-durability=both-clusters` was sent with the header `one-cluster`, and did not wait.

**Cause.** The header took precedence, and only `x-amz-*` headers had to be signed.

**Fix.** A header that differs from the parameter gets 403. Only a value that Signature Version 4 covers can lower the durability.

**Independent test.** No unsigned header or parameter, empty or repeated, lowered the durability of a link of either version, nor did a header on a form.
