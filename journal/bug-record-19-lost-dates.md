# record-19-lost-dates: a lost date validates other bytes beyond 15 minutes of clock offset

- Class: WRONG
- State: open
- Found by: a review of the fix for record-19
- Test: `TestDateOfAbandonedEpochNeverValidates` (internal/shard)
- Cost: none
- Known issue: If two nodes' clocks are 15 minutes or more apart, a date of a deleted, overwritten or written-off object can give 304 or 206 for other bytes. Validate by ETag.

A write-off, a rebuild, a bucket's deletion and the removal of a version all lose dates. A shard also forgets a deleted object's date, and may repeat
earlier ones, if that date is over 15 minutes ahead. Only a bound on the clocks then separates old dates from new ones. For a write-off, the only
rule without a bound is that no date ever validates again. No further fix was tried.
