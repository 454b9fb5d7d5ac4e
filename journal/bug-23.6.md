# 23.6: `epochstore purge` deleted versions that a Deny protects

- Class: SECURITY
- State: fixed
- Found by: a review of access control
- Test: `TestProtocol/OperatorPurge` (test/protocol)
- Cost: scripts that purge protected keys need `--override-policy`

The operator's purge went to the gateway without an `Authorizer`. It is now evaluated as the bucket's owner, at its start and again if the bucket changes
before a shard's write. `--override-policy` skips that.
