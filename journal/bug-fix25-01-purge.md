# fix25-01-purge: a tag edit moves the date if a purged far date first merges after a second failover

- Class: PROMISE
- State: open
- Found by: an independent test of the fix for fix21-03
- Test: `TestTagEditKeepsTheDateIfAPurgedFarDateMergesAfterASecondFailover` (internal/shard)
- Cost: none
- Known issue: If a clock over 15 minutes ahead dated a key, its purge did not ship, and the other cluster's upload first merges with it after a second failover, a later tag edit can move that upload's `Last-Modified`, and with it the lifecycle age.

The history is that of [fix25-01](bug-fix25-01.md), with a purge as the second write. A tag edit twenty days later moved the dates of 4 of 4 keys.

A purged record keeps the far date as its conflict, but not the epoch that issued it. `mergeDates` therefore cannot tell it from a date that a later epoch issued under a correct clock, which must be resolved.

No fix was attempted. Treating every such conflict as final would leave objects that never validate by their date although no clock was wrong, so the record would have to store the epoch.
