# record-19-collected: the date of a deleted object validates new content beyond 15 minutes of clock offset

- Class: WRONG
- State: fixed
- Found by: a review of the fix for record-19
- Test: `TestDateOfCollectedObjectNeverValidatesAtAnyClockOffset`, `TestIssuerValidatesNoOtherContentAtLargeClockOffsets` (internal/shard), `TestLaterDateNeverValidatesAfterDatesWereLost` (internal/control)
- Cost: format: from cluster version 3, up to 65,536 small rows per shard, only under wrong clocks; a date after the object's own always gives 200 for the current version of a versioned key, and for good after a write-off, forced failover, rebuild or restore

A shard collected a tombstone whose date was over 15 minutes ahead, and forgot the date. It also ignored its bound on collected dates if that was so far ahead.
New content of the key then had an earlier or the same date, and `If-Modified-Since` gave 304.

The shard now keeps such a date under a hash of the key, and never lowers its bound. A date that is too far ahead becomes a conflict of the new content, which no date up to it validates.
So if a fast clock has both dated and collected a tombstone, no upload to that shard validates by its date until that time.

A removed version, a write-off, a forced failover, a rebuild and a restore leave no record of their dates. There, only the object's own date now validates.

On real processes with an offset of one hour, a delete, a purge and the removal of a version each gave 304 before the fix, and give 200.
[record-19-lost-dates](bug-record-19-lost-dates.md) is what remains.
