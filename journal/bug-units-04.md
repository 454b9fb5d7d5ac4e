# units-04: a pending record of the standby fails conditional writes for a whole outage

- Class: PROMISE
- State: fixed
- Found by: a review of the key units
- Test: `TestPendingOffersDecideConditionsOnlyAfterAPull` (internal/shard)
- Cost: if no pull succeeds, a conditional write can supersede an upload whose record, but not whose body, had reached the standby

A standby stores the waiting offers of a unit as pending if the unit removes a version or defers a key edit. After a failover, `If-Match` with the ETag that reads returned failed until the old primary came back.
This was shown at the level of the shard, not on real processes.

The pending row now records whether a pull has brought or repeated its offers, and only then decides conditions. It restricts authorization either way.
