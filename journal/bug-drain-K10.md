# drain-K10: one wrong clock deleted retained copies and open uploads

- Class: LOSS
- State: fixed
- Found by: an independent test of the drain
- Test: `TestRetentionIgnoresAMinorityOfWrongClocks` (test/simulation)
- Cost: nothing expires while a majority of the control voters is unreachable

Both tasks used the shard leader's wall clock. Every deletion by age now uses `ReadMajorityTime`. An age starts at a time that a majority of the voters has not passed, and ends at one that a majority has reached.

Its case passes: 0 of 6 copies and 0 of 6 uploads were deleted.
