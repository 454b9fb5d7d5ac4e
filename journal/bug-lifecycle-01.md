# lifecycle-01: a slow clock makes lifecycle rules delete new uploads

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestSlowClockDoesNotAgeNewUploads` (internal/tools/simulation)
- Cost: a write before a node's first clock sample can wait up to 1 s

A write had the date of one node's clock. A date over 15 minutes behind the majority's is now replaced by it. No rerun of the original case is recorded.
