# core11-02: a rebuilt or restored shard gives a key's next content an earlier date

- Class: WRONG
- State: fixed
- Found by: independent test of the core
- Test: `TestRestoredShardDatesContentAfterItsDeletedPredecessor` (test/simulation)
- Cost: one more command per shard in a complete copy; the copied shard may date new keys ahead by the offset between the clocks, until its own clock has passed the bound

A key was uploaded and deleted on a cluster whose clock was 30 s ahead. The standby was rebuilt and became the primary. The key's next content was dated 17 s before the first, in 3 of 3 runs, and after it in 3 of 3 without the rebuild.
The [manual](../docs/outage-rules.md#dates) promises a later date for each content.

**Cause.** `setDate` bounds a date by those of the shard's collected tombstones, and a complete copy carries neither. The [rules for dates](dates.md) only stop such dates from validating.

**Fix.** From cluster version 5, a complete copy ends with `MergeDateBound`, which raises the receiver's bound to the latest date that the sender has seen.
That includes the tombstones that the sender still stores, because it may collect one before the copy ships it.

**Rejected.** Copying the bound and the slots as they are. A date from a clock that was a year ahead would stop every new date of the rebuilt shard from validating, and no date follows such a one anyway. Both ends omit it.
