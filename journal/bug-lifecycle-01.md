# lifecycle-01: a slow clock made lifecycle rules delete new uploads

- Class: LOSS
- State: fixed
- Found by: an independent test of lifecycle rules
- Test: `TestSlowClockDoesNotAgeNewUploads` (test/simulation)
- Cost: each node asks the voters for the time every 3 s, and a write before its first sample can wait up to 1 s. While only a bare majority answers, one clock of it that is far ahead dates writes ahead

Forms, version 2 URLs and anonymous uploads pass a slow clock, which then dated them 40 days early.

A node now keeps a sample of the voters' time, extrapolated on its monotonic clock, and dates a write by it if its own clock is over 15 minutes behind. A node that has never reached a majority of the voters uses its own clock.

Its case passes: all three objects answer 200 on both clusters.
