# Sharing a node among users

## Problem

One user offered 2.5 times the capacity beside another who sent 100 requests a second. Every limit refused both alike, and the shards' FIFO queues held about a second of work.
The light user lost 29% of its requests, and its median write went from 2 to 470 ms.

## Design

- `fairshare.Semaphore` serves the user who holds least. It backs the requests to the shards and each budget of memory that can refuse one. It replaced the limit on pending requests,
  the refusal in the overload detector, the separate queue of listings with its two limits, the exemptions, and the uploads' own waiting rules.
- A fair order at the gateway does nothing for queues behind it: the leaders' windows, the disks, the run queues. So under overload a delay-based window keeps those short.
  Per-user queues at the leaders were not built. They need a user in every RPC, and would leave the other queues as they are.
- The window costs goodput, so it applies only while the cluster has several users. A busy gateway asks the others, because the light user may use another gateway.

## Method

2 x 3 nodes with two threads each on four cores, the generator on three others, data in memory, on a machine with other load. Capacity is the goodput of 512 clients (96 for photos and listings),
and varied by 25% between runs. Then 2.5 times that is offered for 15 s with at most 12,000 requests outstanding, and the last 10 s are measured. Photos have 150 KB, on disks capped at 30 MB/s. Listings have 1,000 entries.
The light user's writes have a median of about 2 ms and a p99 of 3 to 15 ms without that load.

## Results

These precede the fixes of [overload9-01](bug-overload9-01.md) and [overload9-02](bug-overload9-02.md).

On a quiet machine, with five cores for the nodes, alternating. Ranges are of three runs, and of six before the change. Photos ran on the busy machine, twice each, once with a ratio of 5.
Failures are the light user's, of about 2,400 requests. Latencies are of its writes, in ms.

| Load | Build | Goodput | Failures | p50 | p99 |
|---|---|---|---|---|---|
| Small writes | Before | 70-85% | 556-651 | 388-468 | 852-960 |
| | After | 76, 45, 75% | 0, 33, 0 | 195-217 | 638-1,046 |
| | After, with a ratio of 8 | 56, 64, 76% | 28, 0, 0 | 150-263 | 490-944 |
| Listings | Before | 92-113% | 0 | 480-872 | 1,099-2,059 |
| | After | 79, 64, 69% | 0 | 27-178 | 93-539 |
| | After, with a ratio of 8 | 89, 86, 73% | 0 | 117-339 | 558-1,000 |
| Photos | Before | 102-103% | 0 | 143-148 | 235-262 |
| | After | 98-102% | 0 | 101-120 | 208-224 |

So the light user's failures nearly end and its median falls, but listings lose a third of their goodput, and one run of small writes fell to 45%.
On the busy machine, listings before the change also collapsed twice, to 24% and 0%, against 63% and 57% after it.
The kind of the remaining failures was not recorded. In earlier runs all were connections that a node closed at its limit of 8,192.

## After the fixes

The last 16 s of 24 were measured, and the light user had a generator process of its own. In one process with the heavy user its median had been 512 to 965 ms, much of it the generator's own queue.
No quiet machine was available: other work ran on the same cores, most of all in the last three runs of each load. A figure of release 1.2.0 is from the run that followed the one at the same index above it.

| Load | Build | Capacity, requests/s | Goodput | The light user's failures, of 1,600 | Its write p50, ms |
|---|---|---|---|---|---|
| Small writes | Fair | 18,802; 12,823; 18,872; 6,488; 17,088; 5,556 | 86, 122, 108, 74, 81, 32% | 0, 3, 0, 0, 3, 0 | 201, 124, 193, 127, 146, 349 |
| | 1.2.0 | -; 24,626; -; 9,467; 14,504; - | -, 53, -, 58, 95%, - | -, 186, -, 1,082, 752, - | -, 38, -, 837, 482, - |
| Listings | Fair | 671; 767; 373; 400; 141 | 43, 100, 97, 119, 125% | 0 in each | 118, 219, 181, 140, 249 |
| | 1.2.0 | 502; -; 478; 513; 196 | 157, -, 0, 25, 0% | 0, -, 355, 382, 855 | 1,007, -, 2,001, 1,309, 3,239 |
| Photos | Fair | 186 | 95% | 0 | 136 |
| | 1.2.0 | 190 | 96% | 0 | 186 |

These runs neither confirm nor exclude the earlier loss of goodput. They do show that 1.2.0 collapses under listings when its cores are taken, and that fair admission does not.

A trace of the three gateways, in one run of each of the first two loads, shows why the light user's latency stays high. None of it is a constant to tune, so nothing changed.

- **The windows do not converge.** Under listings, the three stayed near 70, 600 and 2,048 for ten seconds. Each gateway takes its target from its own probes, and the largest window fills the queues of all.
- **Most gateways are not overloaded.** Under small writes, the waiting requests gathered at one gateway. The other two were overloaded in 15% and 39% of the samples, and otherwise had up to 2,400 requests in flight.
- **One node left the rotation.** Under listings it got no request and used no CPU for the last 10 s, as a node does that is marked slow. Its status was not recorded.

The next design needs one state of overload and one target for the whole cluster, or a queue for each user at the leaders.

## What failed

Single runs, in the order of the changes. Each row includes those above.

| Variant | Small writes: goodput, light p50 | Listings | Photos |
|---|---|---|---|
| Window at 3 times the probe, immediate refusals | 66%, 263 ms | 69%, 145 ms | 90%, 61 ms |
| Refusals delayed by 1 s, no FIFO throttle for the processor | 64%, 121 ms | 78%, 145 ms | |
| No shrinking below 80% of the peak goodput, sampled eviction of connections | 64%, 51 ms | 78%, 160 ms | |
| 4 times the probe, 90% of the peak, a target that rises slowly | 77%, 34 ms | 88%, 52 ms | 107%, 65 ms |
| 5 times the probe | 80%, 152 ms | 63%, 47 ms | 98%, 120 ms |

- Immediate refusals came back at 13,000 a second and took the processors.
- Without a floor on goodput, a node that was slow for another reason shrank its window to 5. Clients' connections then gathered there, and each accept scanned 8,192 of them.
- A probe that met a garbage collection set a target five times too high. Hence the lower of two probes.
- The first samples after a probe meet empty queues, and doubled the window every 4 s.
- A light user was defined against what others hold. During a probe they hold almost nothing, so its reads waited 700 ms. It is now defined against what they hold and await.
- Closed-loop clients that wait for one batch send nothing for over 500 ms, which looked like recovery.

## What remains

The aim was 85% goodput with the light user's p99 within three times its baseline. Only photos reach the goodput, and the latency is missed by far. Full batches need a queue: at 512 clients, which define the capacity, the light user's
median is already 26 ms. Beyond that, nodes with two threads and thousands of connections showed stalls of 100 to 200 ms at any window.
Garbage collection is the suspect, at 7 to 12% of the CPU time, but no trace has confirmed it. Both aims together need priority inside the shards' queues and the runtime's.

The next step is to bound the connections of one user. The slowest gateway attracts most of the 12,000, and then spends its time on them.

A queue in a node's network interface, before the gateway reads a request, is invisible to the detector.

An admitted small write costs 0.24 to 0.29 µs and no allocation for its buffer's budget and its turn, of about 670 µs of server CPU time for a write on 2 x 3 nodes.
