# client6-04: across a failover, `s3cmd del -r` reports keys as deleted that remain

- Class: WRONG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestBatchDeletionThatAFailoverInterruptsAnswers500`, `TestBatchDeletionContinuesAfterASwitchover` (test/simulation)
- Cost: A repeated batch adds a second delete marker to the keys that were already deleted in a versioned bucket. While a shard is unavailable or overloaded, a batch that needs it gets a 500 instead of a result for each key. With some shards down, a batch of 40 versioned keys took aws-cli 21 s and boto3 32 s instead of 6 to 7 s, and left 3 and 5 markers on each reachable key

`s3cmd del -r` of 4,000 public keys exited with 0 during each of four failovers, and left 27 to 307 of them.

**Cause.** DeleteObjects failed as a whole only if every key was refused. If the lease ended during a batch, the remaining keys got `ServiceUnavailable` inside a 200. Clients do not repeat those, and s3cmd does not even read them.

**Fix.** A 5xx of any key fails the request: with that error if no deletion can have taken effect, and otherwise with 500, which clients repeat. The same test then left no key in four failovers.
