# ci-6: a node with stalled clients comes within a few MiB of its memory limit

- Class: PROMISE
- State: fixed
- Found by: a run of the long tests with paused nodes
- Test: `TestLongSendQueueAllocatesLittleMoreThanItsFrames` (internal/network/transport), `TestGarbageLimitFallsOnlyForLargeHeapOfBodies` (cmd/epochstore)
- Cost: up to three times as many collections while over 192 MiB of heap are live and under 24 MiB of them need scanning; the effect on large transfers was not measured

`TestStalledClientsCannotExhaustNode` allows a node 512 MiB. Ten runs peaked at 475 to 507 MiB, and one with paused nodes at 525 MiB.

The stalled clients hold about 280 MiB, mostly the budgets for downloads and read-ahead. Two things came on top of that:

- A connection's send queue was one buffer that doubled, and each smaller buffer stayed in the pool. The test's upload of 16 MiB allocated about 110 MiB of queues.
- The collector allowed 96 MiB of garbage, however many bodies the heap held.

A queue now grows in segments of 2 MiB, and each is recycled as soon as it is written. Above 192 MiB of live heap, the minimum allowance for garbage falls to 32 MiB.
The allowance is still at least four times what a collection scans. No budget has changed.

| Build | Peaks in MiB | Mean |
|---|---|---|
| Before | 463, 495, 495, 503 | 489 |
| Segments only | 412, 424, 426, 428, 438, 446, 454, 480 | 439 |
| Both changes | 401, 405, 411, 415, 418, 434, 438, 445 | 421 |

At 5,000 small writes a second on a busy machine, a write took 911 and 980 µs of CPU before, and 786 and 1,008 µs after. Those nodes stayed below 180 MB, where the collector's rule is unchanged.
