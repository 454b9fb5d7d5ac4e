# record4-01: the repeated deletion of a revived bucket destroyed an upload that started just before it

- Class: LOSS
- State: fixed
- Found by: an independent check of the clients' record
- Test: `TestDeleteUnusedBucketSeesUploadThatRacesItsStart` (internal/gateway)
- Cost: one more listing for each revived bucket

After a forced failover, a client started a multipart upload in a revived bucket just as the primary repeated that bucket's deletion. With a slow control group, 10 of 52 acknowledged parts were lost.

The fix of [ops-03](bug-ops-03.md) listed the uploads before the deletion had fenced the shards. Only the objects were listed again after the fence.

Both listings now run before and after the fence.
