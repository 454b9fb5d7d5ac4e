# fix6-04: after a fast clock has been corrected, an edit can move an object's date

- Class: PROMISE
- State: open
- Found by: an independent test of the fix for record-19-collected
- Test: `TestTagEditKeepsTheDateAfterAFastClockWasCorrected` (internal/shard)
- Cost: none
- Known issue: If a clock over 15 minutes ahead has both dated and collected a tombstone, objects that the shard stores before that date can get a new `Last-Modified`, and so a new lifecycle age, at an edit after a failover. In the 15 minutes before that date, `compact` can wait for it.

This is a side effect of [record-19-collected](bug-record-19-collected.md), which gives such objects the far date as their conflict. Once the clocks are within 15 minutes of it, `mergeDates` resolves the conflict
with a new date, as it does after a drain. On real processes, a tag edit moved a date by 15 minutes. No date validated other bytes.

The earlier fix stays, because without it the same run gave 353 wrong 304s. A fix must tell these conflicts from those of a merge, which needs a flag in the stored date. It was not attempted.
