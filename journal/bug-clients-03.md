# clients-03: a copy of a stale source reported a drained state

- Class: LOSS
- State: fixed
- Found by: an independent test of the clients
- Test: `TestCopyReportsTheDrainStateOfItsSource` (test/simulation)
- Cost: none

A copy that spanned the end of a drain had the old bytes and `x-epochstore-undrained: false`, so the documented move deleted the newest content. The header came from the commit.

Every write now samples the state at its start and before it reads a source, and reports `true` if any sample was.

Its case passes: the move kept the new content.
