# record-9: two contents share a date

- Class: WRONG
- State: open
- Found by: an independent test of failovers
- Test: none yet
- Cost: none
- Known issue: An overwrite within a second of an upload or self-copy can share its date, which then gives 304 or 206 for other bytes. Validate by ETag.

`ShareDate` gives overwrites within one second the same date, which then validates both. No fix has been tried, for lack of time.
