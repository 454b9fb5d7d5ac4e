# batch-size: a batch of large records stops a shard's shipping

- Class: HANG
- State: fixed
- Found by: a review of the replication pipeline
- Test: `TestRecordsThatExceedOneCommandShip` (internal/replication)
- Cost: none

A batch of offers was bounded by its count and its bodies. 32 records of 10,000 parts made a merge of 18 MB, above the limit of a command, and every round
repeated it. A batch now ends at 1 MiB of records. An acknowledgement, and the key edits that a unit carries over while it looks for lower versions, end at 2 MiB;
those two were found by reading and have no test.
