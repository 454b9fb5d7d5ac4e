# 22.10: a forced failover revives a deleted bucket with its public policy

- Class: SECURITY
- State: fixed
- Found by: an independent review of failover
- Test: `TestRevivedBucketWithUploadsStaysPrivateAndIsReported` (test/simulation)
- Cost: a control command and the problem `BucketRevived`

The recovery carried no bucket deletions. The fix is the merge of [fencing-01](bug-fencing-01.md).
It makes such a bucket private and removes its rules. After the drain the primary deletes it again. If it has new objects, it stays and `status` reports it.
A bucket that was created under the same name got the name back, until [record2-03](bug-record2-03.md).

The case that it shares with 22.4 has no verdict on the revived bucket; that of lifecycle-02 passes.
