# 22.12: a re-created bucket answers 304 for other bytes

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestDateOfADeletedBucketDoesNotValidateInItsSuccessor` (internal/control)
- Cost: applies from cluster version 3; in a re-created bucket, the dates of the first 32 minutes after the deletion give 200

The new bucket's keys hash to shards that never saw the old dates. The control group now keeps a hash of the name and a last possible date for each of
the latest 1,024 deletions, and one bound for all earlier ones. A new bucket validates no date up to its predecessor's. A forced failover can lose
such an entry, so no date near one validates.
