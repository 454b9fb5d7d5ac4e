# operator-07: retained copies expire during the drain

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestRetentionStartsAfterTheDrain` (internal/tools/simulation)
- Cost: copies take space for longer

The retention period ran while a copy could not yet be restored. It now starts after the drain. No rerun of the original case is recorded.
