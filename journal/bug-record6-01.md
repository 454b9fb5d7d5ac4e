# record6-01: a late acknowledgement says `primary` after the lease has ended

- Class: PROMISE
- State: fixed
- Found by: an independent check of the clients' record
- Test: `TestLateBucketChangeDoesNotClaimAnEndedLease` (test/simulation)
- Cost: none

The old primary answered bucket changes and DeleteObjects with `x-epochstore-role: primary` up to 3 s after the next epoch had served.

**Cause.** The response named the lease under which a step had committed. A bucket change then waits for the nodes or the shards, and a batch for its slowest key.

**Fix.** The response to a bucket change, DeleteObjects or a purge gives the latest epoch of any step, and says `fenced` unless the node still holds that lease.
A batch whose slowest key fails now [answers 500](bug-client6-04.md). That a bucket change is acknowledged so late [remains open](bug-record6-01-late.md).
