# admin5-04: during an upgrade, `restore --to-bucket` overwrites a live object, and `purge` skips its policy guard

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestPurgeSelectsANodeThatChecksThePolicy` (internal/admin), `TestRestoreChecksItsBucketsBeforeItCallsANode` (internal/admin)
- Cost: until a node of the primary is upgraded, the new executable's `purge` needs `--override-policy`

The operator ran the new executable while the primary still ran release 1.1.0. `restore --to-bucket --overwrite` replaced the live object in the source bucket and reported the other bucket, and `purge` deleted a key that a Deny protected.

**Cause.** Both checks ran only on the node, and a node of 1.1.0 ignores the fields that it does not know.

**Fix.** The command checks `--to-bucket` itself. Nodes report whether they check the policy, and `purge` uses only such a node unless the policy is overridden.
