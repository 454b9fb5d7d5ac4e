# apps-06: with the standby down, the witness's clock dates every write

- Class: WRONG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestOneClockOfABareQuorumDatesNoWrite` (test/simulation)
- Cost: none

The fix of [lifecycle-01](bug-lifecycle-01.md) corrects the date of a slow node by the time that no majority has passed. If only three voters answer, that is the fastest clock, so a witness 30 days ahead misdated every
write and `aws s3 sync` skipped changed files. Writes and lifecycle markers now use the median of the answers.
