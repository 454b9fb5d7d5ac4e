# drain-08: one failover and a staggered restart lost superseded uploads

- Class: LOSS
- State: fixed
- Found by: an independent test of the drain
- Test: `TestFirstDeferredIsTheOldestChangeOfABatch` in `internal/replication`
- Cost: none

Objects whose packs were not yet readable were deferred ahead of older entries, and 5 to 11 of 96 superseded uploads got no retained copy.
The cause and the fix are those of [drain-01](bug-drain-01.md).

**Rerun.** 0 of 96 are lost, in one run. The case showed the bug in about half of its runs, so the unit test is the stronger evidence.
