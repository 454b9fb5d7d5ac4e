# record-19-lost-dates: a lost date validates other bytes beyond 15 minutes of clock offset

- Class: WRONG
- State: open
- Found by: a review of the fix for record-19
- Test: `TestDateOfAbandonedEpochNeverValidates`, `TestPeerDoesNotValidateADateThatASlowClockRepeats` (internal/shard)
- Cost: none
- Known issue: If two nodes' clocks are 15 minutes or more apart, two contents of a key can get the same second, and that date can give 304 or 206 for the other bytes: on the standby, or after a failover, write-off, rebuild or restore. So can a date from a deleted bucket of the same name. Validate by ETag.

[record-19-collected](bug-record-19-collected.md) fixed the dates of deleted objects, and most dates after the object's own. These cases remain.

**The same second as a lost date.** After a write-off, take an upload with the date D. In one execution the lost cluster never gave D. In another its clock
was ahead, and it gave D for other bytes. The survivor's state and the request are equal in both. So a rule that is safe at any offset can never again validate a date
that the survivor issues. That would end validation by date under correct clocks too, so it was not adopted. The same holds for a forced failover.

**A slow clock repeats a date that the peer still has.** If the previous date is too far ahead, an upload gets its clock's time and a conflict. Its own cluster is safe,
but until it ships, the peer may hold older content of that second. The random test of dates found this at an offset of one hour, and no failure on the issuing cluster in 3,000 runs.
A date without a bound on its lead would stop lifecycle rules and erasure after one wrong clock. Confirming each date with the peer would validate none during an outage.

**Dates that are not compared.** A rebuilt or restored shard lacks its peer's collected dates, no merge compares the dates of versions from both sides of a failover,
and a new bucket knows only a bound from the clock on its predecessor's dates. Each needs dates to cross between shards or clusters. No fix was attempted.
