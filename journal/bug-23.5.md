# 23.5: If-Match on a write told a user who may not read whether a key has a given MD5

- Class: SECURITY
- State: fixed
- Found by: a review of access control
- Test: `TestProtocol/ConditionsNeedReadAccess` (test/protocol)
- Cost: conditional writes need `s3:GetObject`, and one more read if only the object's ACL or tags permit it

The shard evaluated the condition for anyone who may write, and 404, 412 and 200 told the cases apart.

Every write, delete and edit now takes its condition from `readWriteCondition`, which requires the permission to read the object. Where only the object's
ACL or tags give it, the node compares the ETag before it takes the body. Otherwise a client could delay its body until a private object had replaced the public one.
`If-None-Match: *` still tells a writer that a key exists, because upload-only clients need it.

Its case passes on real processes.
