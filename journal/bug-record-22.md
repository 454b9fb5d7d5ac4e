# record-22: a wrong clock misdates a delete marker

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestLeaderClockDoesNotDateMarkers` (internal/maintenance)
- Cost: none

A lifecycle rule's marker had the date of the leader's clock. It now has the majority's. No rerun of the original case is recorded.
