# console-1: the console draws missing samples as zero

- Class: WRONG
- State: fixed
- Found by: an independent test of the console
- Test: `TestHistoryCountsEachSampleOnceAndLeavesGapsEmpty` (internal/admin), `TestTabThatIsOpenedAfterADrainShowsItsStaleAnswers` (test/monitoring)
- Cost: none

With two of three nodes down, the third answered 111 requests with 503, and the page said "5xx 0 in all".

**Cause.** A cluster's point was dropped unless most nodes had a sample, the other cluster's zeros filled the gap, and the page never fetched a period again.

**Fix.** A point has every sample and the number of nodes without one. An incomplete zero is a gap, and a total with an incomplete point says "at least". When more nodes answer again, the page fetches the period of their absence.
