# tenants-05: a session's self-copy is authorized with tags that the object does not get

- Class: SECURITY
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestProtocol/SessionSelfCopyIsAuthorizedWithStoredTags`, `TestProtocol/SessionActions` (test/protocol)
- Cost: one read for a self-copy under a session policy

A session that may publish only objects tagged `class=public` published a secret one by a self-copy with an `x-amz-tagging` header that the edit discards.

**Cause.** The self-copy read the stored tags only if the bucket had a policy, and ignored the session's.

**Fix.** Either policy makes it read them. No other code tests for a bucket policy in place of both. A second test tries every operation with sessions that have exactly its actions, or all but one.

**Independent test.** Six kinds of self-copy, including multipart ones, published no secret object in an unversioned, a versioned or a suspended bucket; 5a4f9e05 published five.
