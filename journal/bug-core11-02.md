# core11-02: a rebuilt or restored shard gives a key's next content an earlier date

- Class: WRONG
- State: open
- Found by: independent test of the core
- Test: `TestRestoredShardDatesContentAfterItsDeletedPredecessor` (test/simulation)
- Cost: none
- Known issue: After a rebuild or a shard restore, a key that was deleted before it can get a `Last-Modified` that precedes that of its deleted content, by up to the offset between the clusters' clocks. The earlier content's date validates no other bytes.

A key was uploaded and deleted on a cluster whose clock was 30 s ahead. The standby was rebuilt and became the primary. The key's next content was dated 17 s before the first, in 3 of 3 runs, and after it in 3 of 3 without the rebuild.
The [manual](../docs/outage-rules.md#dates) promises a later date for each content.

**Cause.** `setDate` bounds a date by those of the shard's collected tombstones, and a complete copy carries neither. The [rules for dates](dates.md) only stop such dates from validating.
