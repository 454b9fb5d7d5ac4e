# record-22: a leader's clock misdated the delete markers of lifecycle rules

- Class: WRONG
- State: fixed
- Found by: a review of the project's records
- Test: `TestLeaderClockDoesNotDateMarkers` (internal/maintenance)
- Cost: none

A marker took the later of the majority's time and the leader's, so the version beneath it could stay for years. It now takes the majority's upper bound; see [drain-K10](bug-drain-K10.md). It has no case on real processes.
