# record-19-bucket: a new bucket validates a date of its predecessor beyond 15 minutes of clock offset

- Class: WRONG
- State: fixed
- Found by: a review of the fix for record-19
- Test: `TestDateFarAheadOfADeletedBucketDoesNotValidateInItsSuccessor` (internal/control), `TestDeleteBucketReportsTheLatestDateOfItsObjects` (internal/gateway)
- Cost: after a fast clock has dated any object, a re-created bucket validates no date up to that one; after 1,024 more deletions, no new bucket does

Objects were dated two hours ahead and deleted with their bucket. A new bucket of that name gave the same dates for other bytes, and they gave 304.

The control group bounded the old bucket's dates by its own clock, and dropped the bound once its clock had passed it.

Each shard now answers the fence of a deletion with the latest date that it has seen. The bound includes those dates and that of every drained epoch, and a new bucket always gets it.

On real processes six of six reads gave 304, and now give 200.
