# operator-01: a rebuild never ended after a `shard restore`

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRebuildEndsWithTheCopyToARestoredShard` (internal/control/coordinator)
- Cost: none

After a `shard restore` during its rebuild, a cluster stayed "rebuilding" and could not be promoted. `isCopied` compared the incarnation that the source had
copied to with the cluster's, but a restore raises that of the shard. It now compares with the shard's.
