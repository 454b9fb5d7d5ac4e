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

One run each of `--backlog 40000 --rate 400 --real-sizes --metadata-backlog 625000` on the same 2 x 5 machines, in this order. **The machines slowed down between the runs** (the preload fell from 31,000 to 21,000 requests a second), which favors the first column.

| | This design, with early bodies | Before |
|---|---|---|
| Drain | 65.2 s, 1.37 times the transfer time | Stopped at 85 s, with 321 objects left |
| A sender's rate while bodies wait, by node (MB/s) | 7.7 to 9.2 | 5.7 to 6.9 |
| Bodies in the first 8 s (MB) | about 210 | about 35 |
| Deletes; pulled p99; violations | 4.7 s; 508 ms; 0 | not measured; other machines had 6.5 s and 243 ms |

In that run the link meter saw the corrected round trips. It now sees whole ones, as before; that final state has not run on separate machines.

On one machine, with 2 x 3 nodes, a simulated cap for each and 120,000 corrections, the window alone showed no gain:

| | Drain over transfer time | Deletes (s) | Pulled p99 (ms), of 30 to 45 pulls |
|---|---|---|---|
| Before | 1.33, 1.38, 1.29 | 3.2, 3.2, 2.9 | 127, 151, 123 |
| The window alone (the second run's host was busy) | 1.35, 1.72 | 2.7, 3.5 | 97, 289 |
| With early bodies | 1.33, 1.29, 1.31 | 4.0, 3.0, 3.5 | 251, 121, 255 |

## Early bodies, not kept

The commit "Ship bodies while a drain's corrections leave the link idle" shipped the bodies that the first pass skips, 32 at a time, as a pull's promotion does. That is worth about 3 s on separate machines.
But most pulls come in those seconds, and their p99 doubled in two of three local runs, while deletes took 0.4 s longer on average.

## What remains

- The median queue is 20 to 35 ms in each direction, but its p90 is 55 to 110 ms, and the rate falls in exactly those seconds. Whether that is loss or stalled machines is not known.
- The link meter still takes the capped link for ample at times, in both builds. Fragments then carry parity, and queue for up to 300 ms.
- Only three of the primary's nodes sent, so 30 MB/s had to carry 32 MB/s of uploads, and the other direction never became idle.
