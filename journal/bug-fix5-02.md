# fix5-02: an earlier pull makes later pending offers decide conditions

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for units-04
- Test: `TestPendingOffersDecideConditionsOnlyAfterAPull` (internal/shard)
- Cost: none

The fix of [units-04](bug-units-04.md) kept one flag for a key's pending row, which outlives the pulled offers. After two more failovers with an undrained epoch, `If-Match` with the ETag that reads returned again failed for the whole outage.

The row now records the latest pulled version, and decides conditions only while an offer at or below it has yet to merge.
