# Pacing the drain

## Starting point

The tag `baseline` is commit 22c0b26, the first that ran the whole failback benchmark. It replays at a fixed 4,000 objects a second
per node. Its first full run on a 32-vCPU machine, whose host was contended: 4,001,983 changes in 37.6 s, no violation in 14.6 million
requests, write p99 20.7 ms before the drain and 9.4 s during it. Three later runs took 32.5 to 34.7 s with a p99 of 0.7 to 2.8 s.
The fixed rate was more than the machine had to spare, so queues grew for as long as the drain lasted.

## Control laws

All figures in this section are for 1 million changes under 30,000 writes/s on 2 x 20 nodes, unless stated.

| Law | Drain | Write p99 during | Finding |
|---|---|---|---|
| Fixed rate (22c0b26) | 11.3, 9.7, 10.0 s | median second 0.1 to 1.5 s | Saturates the machine. |
| Add to the rate, and cut it by the share of writes above the earlier p99 (3e023f9, measured at 12c74fc with a new row cache) | 31.9, 7.5, 31.8 s | 45 to 70 ms a second in the slow runs | See below. |
| Rate falls with the square of the added mean delay (5c7873f; 2 x 12 nodes, 0.7 million changes) | 7.5 s with an averaged baseline, 31 s with a median | about 40 and 33 ms a second | The average had learned the old primary's boot as normal. With a correct baseline the rate sat near its floor. |
| Rate inversely proportional to the added mean delay (407ab7a) | 18.5, 12.2 s | 45 to 80 ms a second | Nodes finish together. |

The second law was the obvious one, because the gate is a p99. It failed because each node estimates its own p99 from a few thousand
samples, and an integrating controller turns a small difference in that estimate into opposite extremes: most nodes finished in 7 s and a few sat
at the floor. A static function of the mean has no such drift.

The third law assumed that all added delay comes from the drain. Part of it comes from the peer's return, since the baseline is measured while
nothing can be shipped. On separate machines the mean rose by 5 ms at both 2,100 and 5,100 objects a second per node.

At full size the kept law drains in 58 to 62 s with a p99 of 126 to 258 ms. That is a trade, not a gain: it is slower than `baseline`, and it
does not pass the gates either. We kept it because a drain that delays users by seconds is worse than one that takes twice as long, and
because the fixed rate remains available as `--min-drain-rate`.

## Why the gates fail on one machine

Before the drain, users cost 17 of 32 cores. A profile is flat: scheduler 100 µs a write, HTTP 125, transport writes 83 and reads 69, applying 90,
the Raft loop 44, the log 35. The same code costs 260 to 310 µs when the machine is saturated, so about half is wake-ups and cold caches.
During a drain, server CPU stays at 20 to 22 cores whatever the write rate, and even reads, which touch no disk, slow down: threads wait for cores.
The first two seconds are the worst, when 20 processes replay their logs at once. They alone exceed 1% of the requests.

| Remedy (one or two runs each) | Result |
|---|---|
| `GOMAXPROCS=1` | 20% less CPU, a worse tail (p99 114 to 144 ms), no faster drain |
| `GOMAXPROCS=4` | 13% more CPU, no reliable change of the tail |
| Pinning each node to cores | 20% less CPU on a busy machine, p99 85 ms against 29; no change on a quiet one |
| `GOGC=300` or `400` | nothing |
| Polling the network at most once a millisecond (a patched runtime) | 622 µs against 621 |
| Scheduler slices of 100 or 500 µs | nothing |
| Starting the old primary's nodes 200 ms apart | p99 69 to 276 ms against 455 to 627, for 3 s more restart. It was measured together with `GOMAXPROCS=4`, and left out: it hides an artifact of sharing one machine. |
| Halving the write rate | drain 7.9 s for 0.8 million changes; about 21 ms a second against 11 before: still outside the gate |

Two changes were kept on the evidence of a profile, and were not timed alone: building the key filter with pauses (13% of all CPU during a
restart), and not collecting tombstones during a drain (2.8% of the machine).

What is left is structural: fewer messages per write, for example clients that send each key to its leader.

## After the index became cheaper

The figures above predate [write-back.md](write-back.md) and [sharing-one-machine.md](sharing-one-machine.md). With those, the same law was run at
three values of its reference rate, at full size. The first two alternated with each other, and the third with `baseline`, on a busier host.

| Reference rate | Drain (s) | Write p99 before, during (ms) | A typical second's write p99 |
|---|---|---|---|
| 2,500 | 47.6, 38.3, 45.8 | 15, 24; 25, 104; 11, 21 | 16 to 20 |
| 8,000 (a1e9241) | 39.3 (contended host), 27.5, 24.6 | 13, 502; 11, 39; 16, 33 | 19 to 25 on the quiet host |
| 12,000 (a5bc6c6) | 23.4, 26.9, 30.9 | 15, 46; 17, 47; 12, 56 | 24 to 35 |

Halving the speed of the drain took about 3 ms off a typical second, and no run passed. The gate is 5 ms above a baseline in which the other
cluster is down, and merely running that cluster uses most of it. Since no pace passes, we chose the short drain. The gain of 12,000 over 8,000
is not established, and it costs tail latency. [background-bursts.md](background-bursts.md) has the law that replaced this one.

Three smaller changes were made on the evidence of the code, and not timed alone:

- The receiver decided whether to pace a batch from its first offer, so a drain's batch that began with a record of the current epoch was not paced.
- Every round of offers began with 2,048 unpaced ones. After an outage, 40 shards sent that burst to a cluster that was still booting.
- Bodies now wait while a long run of offers is queued. Giving them a lower priority in the receiver's pacer was written first, and dropped: they would have
  held the link's window and timed out.

## The content window

A fixed window of 12 MiB per node is 240 MB on a 100 MB/s link: a queue of 2.4 s, in which offers wait too. The window now follows the round trip
of heartbeats, with a target of 50 ms of queue. With 300,000 deletes and ACL changes behind 1 GB of bodies (2 x 10 nodes, 50 MB/s, one run each),
they were visible after 7.2 s instead of 8.8 s, and write p99 fell from 32 to 22 ms; the drain took 23.2 s against 23.3 s. We had expected
much more. The rate of those changes, about 50,000 a second, is set by the pacer and not by the link.

The first version let the base round trip rise by only 10 µs a sample, so a route that became 50 ms longer held the window at its minimum for half
an hour. The base now rises whenever sending less could not shorten the round trip.
Alternating runs at 40 ms (three each) gave 1.11x to 1.22x of bytes / link rate before that fix, and 1.09x to 1.19x after it. Both showed a write
p99 of seconds late in the drain, and one run of each had about 30 failed requests. The window's base was therefore not the cause of that stall, as we had guessed.
[bulk-windows.md](bulk-windows.md) has the cause.
