# fix4-02: purges still move a date ahead when the key ships

- Class: WRONG
- State: fixed
- Found by: an independent test of the fixes for dates
- Test: `TestPurgesMoveADateAtMostOneSecondAhead` (internal/shard)
- Cost: none

A key that was purged and uploaded several times a second got a date ever further ahead of the clock. The earlier test did not ship the key, and the merge turned the shared date of a purged record into a conflict, which the next upload had to pass.

The merge now drops that date if the content shares the same second. On real processes the date stayed within 1.0 s of the clock over 505 uploads, with no wrong 304.
