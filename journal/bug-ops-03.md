# ops-03: an older bucket deletion destroys later multipart uploads

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestRevivedBucketKeepsItsOpenUploads` (test/simulation)
- Cost: a revived bucket also stays, private and reported, for an upload that was open before its deletion

The fix of [22.10](bug-22.10.md) deletes a revived bucket again unless it has objects. DeleteBucket aborts open uploads, so parts that the forced primary had acknowledged were lost.
An open upload now keeps the bucket as an object does. Its start time is not consulted, because an older upload can have later parts.
