# ci-8: a test reads a drain's report before the drain has ended

- Class: PROMISE
- State: fixed
- Found by: repeated runs of the simulation
- Test: `TestDrainReportShowsAnEpochThatTheWinningGroupNeverKnew` (test/simulation)
- Cost: none

The test found no superseded key in 10 of 160 runs. It waited until every replica had caught up, which says nothing about the drain.

It now waits for the drain too, and passed 180 of 180 runs. `checkStatusAfterDrain` had the same mistake. No assertion has changed.
