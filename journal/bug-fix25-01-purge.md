# fix25-01-purge: a tag edit moves the date if a purged far date first merges after a second failover

- Class: PROMISE
- State: fixed while two sites have correct clocks; otherwise a remainder outside the fault model
- Found by: an independent test of the fix for fix21-03
- Test: `TestTagEditKeepsTheDateAfterAnUnshippedPurgeOfAWronglyDatedKey` (test/simulation), `TestTagEditKeepsTheDateIfAPurgedFastDateMergesAfterASecondFailover` (internal/shard)
- Known issue: If a key has a date over 15 minutes ahead, from an earlier release or from wrong clocks at two sites, its purge did not ship, and the other cluster's upload first merges with it after a second failover, a later tag edit can move that upload's `Last-Modified`.

The history is that of [fix25-01](bug-fix25-01.md), with a purge as the second write. A tag edit twenty days later moved the dates of 4 of 4 keys.

A purged record keeps the far date as its conflict, but not the epoch that issued it. `mergeDates` therefore cannot tell it from a date that a later epoch issued under a correct clock, which must be resolved.

**Fix.** [One clock](deployment-clock.md) dates every write, so one wrong site gives no far date. The merge is unchanged. Treating every such conflict as final would leave objects that never validate by their date although no clock was wrong, so the record would have to store the epoch.
