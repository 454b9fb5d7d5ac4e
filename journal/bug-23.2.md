# 23.2: an anonymous client replaced a bucket's policy

- Class: SECURITY
- State: fixed
- Found by: a review of access control
- Test: `TestProtocol/OnlyOwnerManagesPolicy` (test/protocol)
- Cost: others than the owner can no longer manage the policy, or set lifecycle rules over keys that they are denied deleting

With `s3:*` allowed to everyone and a `Deny` on one prefix, an anonymous client replaced the policy and read that prefix.

`isAllowed` treated the three policy actions like any other. They now belong to the bucket's owner alone.
Lifecycle rules were a second way around a `Deny` of deletes, so `authorizeExpiry` refuses rules of other users that cover denied keys
(`TestProtocol/LifecycleCannotBypassDeny`). `TestProtocol/PolicyActions` is the table of every operation's permissions, and fails for an operation without a row.

Its case passes on real processes.
