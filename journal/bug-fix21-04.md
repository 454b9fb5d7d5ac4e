# fix21-04: one far date and 1,024 bucket deletions end validation by date in every new bucket

- Class: PROMISE
- State: fixed while two sites have correct clocks; otherwise a remainder outside the fault model
- Found by: an independent test of the fix for record-19-bucket
- Test: `TestWrongClockEndsNoValidationInARecreatedBucket` (test/simulation), `TestDateOfAFastClockDoesNotBoundABucketWithAnUnusedName` (internal/control)
- Known issue: If an object has a date far ahead, from an earlier release or from wrong clocks at two sites, and over 1,024 buckets are then deleted, conditional reads by date give 200 in every new bucket until that date. Validate by ETag.

One upload was dated a year ahead, and 1,030 unrelated buckets were created and deleted. An unchanged object in a bucket with an unused name then gave 200 for its own date. No answer has wrong bytes.

A [deletion](bug-record-19-bucket.md) takes the latest date of any bucket as its bound. The control group keeps 1,024 deletions by name, and the highest bound of the others applies to every name.

**Fix.** [One clock](deployment-clock.md) dates every write, so one wrong site gives no far date. A far date that is already stored still has this effect. Dropping an evicted bound would bring back the wrong 304 of record-19-bucket. A fix needs the latest date of each bucket, in every shard and in copies of shards, which is a new stored form.
