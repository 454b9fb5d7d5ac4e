# leads2-01: a renamed bucket stays public at cluster version 2

- Class: SECURITY
- State: fixed
- Found by: a review of the bucket recovery
- Test: `TestRenamedBucketBlocksPublicAccessAtClusterVersion2` (internal/control)
- Cost: below cluster version 3, a node that recovers a new bucket submits its changed buckets twice

A bucket that returned as `NAME-recovered-ID` after a forced failover kept its public access, although deletes and revocations under `NAME` had not reached it.
The fix of [record2-03](bug-record2-03.md) was only in the merge of cluster version 3.

The effect of `RecoverBuckets` is released, so the returning node now sets the block in the bucket that it submits. The block's revision lies between those of the two control groups:
no other returning node lifts it, and the owner can. The node checks the names again after the commit, because another bucket can take one meanwhile.

A returning node that still runs 1.1.0 sets no block. The bucket is then public until an upgraded node that knows it returns, at cluster version 2.
