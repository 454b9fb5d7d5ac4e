# compact-undrained: `compact` fails while an epoch is undrained

- Class: PROMISE
- State: fixed
- Found by: a review of the fix for [drain-K10](bug-drain-K10.md)
- Test: `TestCompactRunsWhileAgesAreSuspended` (test/simulation)
- Cost: none

Ages do not count while an epoch is undrained, and the retention task reported that as an unavailable control group. `compact` runs that task first, so it stopped without freeing any space. The task now has nothing to do in that state.
