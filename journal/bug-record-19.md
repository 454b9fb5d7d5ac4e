# record-19: dates validate other bytes beyond 30 s of clock offset

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestDateOfUndrainedEpochNeverValidatesAtAnyClockOffset` (internal/shard)
- Cost: a date that the primary issued gives 200 for the whole outage and drain; the standby asks the primary about each date of its own

`DateValidator` guessed from the clocks which dates an undrained epoch could have issued. It no longer reads a clock for that: while the peer may have
given unknown dates, only a date that the peer issued or confirms is valid. The margins for dates that no record keeps rose from 1 to 16 minutes of offset.
The checker's rule on 304 has no exemption for a rebuild. [record-19-lost-dates](bug-record-19-lost-dates.md) is what remains.
