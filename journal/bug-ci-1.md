# ci-1: a link with reverse traffic is less than 95% full

- Class: PROMISE
- State: fixed
- Found by: repeated runs of the tests
- Test: `TestTransfersOfMixedSizesFillALinkWithAShortQueue` (internal/scheduler)
- Cost: a window needs about twice as many round trips to follow a slower resource

The test failed 7 of 100 runs, at 9.44 to 9.50 MB/s where it expects 9.5. Receipts that wait behind the other direction's bytes arrive at the same virtual instant, in any order.
The first guess was that the test was at fault. Delivering the receipts in order made it deterministic, and it then failed every time, at 9.44 MB/s. So the window was too small, and the test stays as it was.

A smaller window shortens the queue one round trip later, so a delay shrinks it twice: to 0.49 of a window that is meant to be 1.5 times the link's capacity.

| Change | Lowest rate of 20 runs, MB/s |
|---|---|
| None | 9.44 |
| Growth by 2 | 9.50 |
| Spacing over 2/3 or 3/4 of a round trip | 9.62, 9.46 |
| A tolerated queue of 5/8 of a round trip | 9.65, with a longer queue |
| **Shrinking by 0.85, not 0.7** | 9.65 |

With the last, the test passed 1,000 of 1,000 runs.
