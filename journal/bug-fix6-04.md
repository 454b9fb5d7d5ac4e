# fix6-04: after a fast clock has been corrected, an edit can move an object's date

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for record-19-collected
- Test: `TestTagEditKeepsTheDateAfterAFastClockWasCorrected`, `TestCollectionDoesNotWaitForTheDateOfACorrectedClock`, `TestCollectionDoesNotWaitForAnUploadThatFollowsACollectedDate` (internal/shard)
- Cost: format: a flag of one byte in an explicit date; an object with such a conflict never validates by its own date; more rows of collected dates while one is over a minute ahead

A clock over 15 minutes ahead dated and collected a tombstone. [record-19-collected](bug-record-19-collected.md) gives later objects of the shard that date as their conflict. Once the clocks were within 15 minutes of it,
`mergeDates` resolved the conflict with a new date, so a tag edit after a failover changed `Last-Modified` and the lifecycle age. The far date of an overwritten or drained content did the same.
In the 15 minutes before that date, `compact` waited for it.

A conflict that is over 15 minutes ahead when it is found is now marked final, and no merge resolves it. A tombstone does not wait for a final conflict, nor for a date that follows a collected one over a minute ahead: the shard keeps its date under the key's hash.
An upload in those 15 minutes still gets a date after the far one.

On real processes with an offset of 940 s, the date stays through two failovers and six tag edits, `compact` returns in 2 s, and no 304 is wrong.
