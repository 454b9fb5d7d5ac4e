# record-19: dates validate other bytes beyond 30 s of clock offset

- Class: WRONG
- State: open
- Found by: an independent test of failovers
- Test: none yet
- Cost: none
- Known issue: With clocks over 30 s apart, a date from around a failover may give 304 or 206 for other bytes. Validate by ETag.

`DateValidator` assumes a bound on clock offsets that nothing enforces. This was found by reading, and has not been reproduced. No fix has been tried, for lack of time.
