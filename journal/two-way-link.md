# A link that is busy in both directions

## Problem

A drain of real sizes over 10 MB/s for each node took [1.53 times its transfer time](first-seconds.md). Each sender had hundreds of bodies waiting for its window, none was reading a body, and it sent about 7.3 MB/s.
The primary's nodes sent 6 to 10 MB/s in the other direction. Both windows followed the whole round trip, which contains both queues.

## Options, in virtual time

`TestTransfersFillBothDirectionsOfALink`: 10 MB/s each way, log-normal sizes, 30 s, and the second direction starts 2 s later. Cells are the utilization of the two directions in percent, and the p99 of a queue in ms.

| Design | 40 ms | 150 ms |
|---|---|---|
| Whole round trip (before) | 99, 65; 37 | 97, 23; 179 |
| Subtract each receipt's queueing delay beyond a quarter of the base | 90, 90; 69 | 90, 79; 409 |
| The same, and pace at one window per mean round trip | 82, 80; 145 | 82, 74; 634 |
| Subtract it, and extend the window by the delay's mean over ten windows, with pacing | 86, 84; 105 | 88, 77; 407 |
| Subtract it, with pacing and a mean over half a window, but no extension | 93, 91; 50 | 90, 78; 317 |
| **Subtract it, and extend the window by its mean over half a window** | 99, 97; 34 | 96, 86; 173 |

A wrong guess: that one-way delay alone would do. Receipts leave the other queue in bursts, so the two queues fill and empty in turn, and each direction idles while its receipts wait.
The extension covers exactly the bytes that have arrived but are not yet confirmed. The last row is the best of about 400 settings on this one workload; its neighbors are within two points.

## Clocks

A receipt carries the peer's monotonic clock. The shortest one-way delay, which includes the offset, is the base. It rises by 200 ppm, so drift can only lower the estimate. A delay above the round trip
shows a restart or a suspension, and resets the base. Every such error makes the sender count more of the delay as its own, which is the earlier behavior.
The fragments of the packed route have no such receipts. They are used only on an ample link.

## Separate machines

The question: does a slice with a real queue for each node show the same gain, and what does it cost pulls?
