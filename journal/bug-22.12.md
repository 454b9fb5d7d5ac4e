# 22.12: a re-created bucket answers 304 for other bytes

- Class: WRONG
- State: open
- Found by: an independent test of failovers
- Test: none yet
- Cost: none
- Known issue: After a bucket is deleted and created again, a date from a clock that was ahead can give 304 for other bytes. Validate by ETag.

The new bucket's key hashes to a shard that never saw the old dates. No fix has been tried, for lack of time.
