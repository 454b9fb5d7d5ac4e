# fix21-04: one far date and 1,024 bucket deletions end validation by date in every new bucket

- Class: PROMISE
- State: open
- Found by: an independent test of the fix for record-19-bucket
- Test: `TestFarDateDoesNotBoundABucketWithAnUnusedName` (internal/control)
- Cost: none
- Known issue: If a wrong clock has dated any object far ahead and over 1,024 buckets are then deleted, conditional reads by date give 200 in every new bucket until that date. Validate by ETag.

One upload was dated a year ahead, and 1,030 unrelated buckets were created and deleted. An unchanged object in a bucket with an unused name then gave 200 for its own date. No answer has wrong bytes.

A [deletion](bug-record-19-bucket.md) takes the latest date of any bucket as its bound. The control group keeps 1,024 deletions by name, and the highest bound of the others applies to every name.

No fix was attempted. Dropping an evicted bound would bring back the wrong 304 of record-19-bucket. A fix needs the latest date of each bucket, in every shard and in copies of shards, which is a new stored form.
The manual now states the limit.
