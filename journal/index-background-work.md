# Background work on a large index

## Problem

Lifecycle scans, the scrub, erasure and compaction read or rewrite the whole index. They must stay within the latency gates, and users' latency during them had never been measured.

## Method

2 x 3 nodes share seven cores of a busy machine and one disk, and every node has every record. `bench failback --old-objects` seeds the store. For each kind of work, `bench steady --event external`
sends 1,500 writes of 1 KiB a second for 6 s, the work starts on all nodes at once, and the load continues for 6 s. The build had two temporary changes, so that the scrub and the erasure start on demand, and the erasure does not wait between its checkpoints.
The gate is 1.25 times the p99 before, or 5 ms more.

## Result

Write p99 in ms before and during the work, one run each. The first column ran for 8 s, with a requested scrub and an erasure deadline of 59 minutes.

| Work | 1 million records, scans not paced | 1 million | 10 million |
|---|---|---|---|
| None | 6.4, 7.2 | | |
| Lifecycle scan of every key | 5.7, 15.2 | 10.6, 8.4 | 12.6, 10.6 |
| Scrub | 5.2, 15.0 | 10.6, 11.7 | 13.1, **18.3** |
| Periodic erasure | 5.2, 31.0 | 12.0, 15.4 | 15.9, 20.5 |
| `compact`, which is not paced | | 12.3, **25.9** | 11.0, **18.4** |

Reads stayed within their gate in the last two columns. The bold figures miss it.

A scan took whatever the governor allowed it, although it has hours to finish. A scan now sleeps for seven times the duration of each step while its node has users. A scrub that damage has requested does not.
The baselines of the columns differ by a factor of two, so the gain is not exact. The standby's nodes have no users, and scrub at full speed on the same cores and disk, which separate machines would not.

`compact` is an operator's command and stays unpaced. At 10 million records it had not ended after two minutes, when the run was stopped: six nodes rewrote their indexes twice on one disk, because it first finishes the erasure in progress.

## Other operations, at two sizes

| | Smaller | Larger |
|---|---|---|
| `verify`, 1 and 10 million objects, two runs | 2.1, 2.4 s | 20.2, 21.5 s |
| `verify --quick`, the same | 0.02 s | 0.01, 0.02 s |
| Absent keys that pass a key filter of 3.75 and 37.5 million keys, when it is new | 0.4% | 1.2% |
| The same when it is full | 3.4% | 3.4% |

A probe took 13 to 89 ns. With 52 million objects on 2 x 5 separate machines, `verify --quick` took 0.2 s.
