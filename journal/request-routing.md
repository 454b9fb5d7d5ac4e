# Leaving a silent leader without a retry storm

## Problem

A paused leader answers nothing, and no request may wait over 2 s for it. An overloaded leader looks the same from outside.

## Options

None of the rejected options was built. Their figures are arithmetic.

| Option | Paused leader | Overloaded leader |
|---|---|---|
| Send again after a fixed timeout of 400 ms | election + up to 400 ms | Once latency passes 400 ms no attempt succeeds, and each request is sent five times in 2 s |
| Double the timeout on each attempt | election + up to the current timeout, which is 1.6 s by then | Still three copies of each request in 2 s |
| **Keep waiting, and ask the other replicas who leads** | election + at most three ticks of 50 ms | One copy of each request, plus two small probes per shard and tick |

The router does the last. `TestRouterDoesNotRepeatSlowRequest` and `TestRouterLeavesSilentLeaderSoonAfterElection` hold it to
both columns in virtual time. All pending calls share one timer, which runs only while a call is pending, so a request allocates
no timer, context or goroutine.

## Memory budgets: a wrong first design

Uploads, downloads and their read-ahead first shared one budget of 128 MiB. A download returned its read-ahead only when its
client consumed a chunk, so 22 stalled downloads of 6 MiB each would have blocked every large upload until their timeout. Inline
bodies of up to 1 MiB were not counted at all. Each use now has its own budget, and read-ahead comes from a fourth that nothing
waits for. `TestStalledDownloadsAreBoundedAndStarveNoUpload` covers it.

## Overload: bound what can no longer be refused

`TestOverloadCausesOnlySlowDown` sends 3,600 uploads of 1 MiB from 900 clients to one node of a 2 x 3 cluster, each node with one
thread. The 32-core machine had a load average of 80 to 105 from other work, so only the direction of each change is meaningful.
Two runs each, not alternated:

| Design | Status 500 | Peak memory of the node | Median time to `SlowDown` |
|---|---|---|---|
| 128 MiB of upload buffers, all of which may be in flight | 28, 26 | 1,084 and 1,034 MiB | 1.5 and 1.4 s |
| At most 32 MiB in flight to shards | 0, 0 | 705 and 723 MiB | 2.0 and 1.3 s |
| Also at most 256 uploads waiting for a buffer | 0, 0 | 612 and 667 MiB | 1.1 and 0.7 s |

With 1 KiB bodies, 6,000 clients on one node got no refusal at all, only latency (median 0.5 s). The limit of 4,096 pending
requests counts those that await a shard, and a node that is short of CPU presumably queues the rest before they get there.

## Overload: refuse early, and keep the run queue short

All runs are of the same test on a shared machine with a load average of 25 to 150, so again only directions are meaningful.

**Small bodies.** A lower fixed limit would refuse requests during an election: 4,000 requests/s queue 4,000 in one second. So the
limit of 2,048 applies only after it has been exceeded for 1.5 s, and is checked before authentication. One run each: before, no
refusal and a maximum of 6.1 s; after, 6,427 of 24,000 refused (median 0.39 s) and a maximum of 2.8 s. A refusal still waits for one
pass over all ready sockets. With the node starved of CPU, nothing was refused and the maximum was 26 s, presumably in the accept
queue, where the node cannot count them.

**Large bodies on a starved node.** With the deployment and 12 busy loops on two cores, the node's peers logged that it had stopped
responding, and it lost its lease and its leaderships. Go's scheduler has no priorities, so renewals and heartbeats queued behind
900 goroutines that each copied or hashed a megabyte. The first two rows alternated, and the last one ran under less outside load.

| Design | `ServiceUnavailable` | Status 500 | Median time to `SlowDown` |
|---|---|---|---|
| Before | 2,006; 2,251; 370 | 32; 61; 37 | 4.1; 10.3; 1.9 s |
| Large bodies are read and discarded in turns of 256 KiB; no wait for a buffer for 5 s after a timeout | 0; 0; 0; 4 | 0; 0; 12; 32 | 0.4; 2.7; 2.7; 0.3 s |
| Also 30 s, not 6 s, for the outcome of a large write that has been sent | 0; 0; 0 | 0; 0; 0 | 1.6; 0.4; 0.7 s |

The two changes of the second row were not measured apart.

## Overload: limits in time, not in size

Every limit so far was a count or a size, so the slower the node, the longer its queue took.

**Large bodies.** `bench steady --real-sizes --rate 1000` ran on 2 x 4 nodes whose logs shared a simulated disk of 90 MB/s, a fifth of the
demand. The gateway now estimates its queue's delay from the rate at which shards take its uploads, and refuses before it reads a body. A leader
queues uploads in front of its log ([bulk-windows.md](bulk-windows.md)), where a refusal still has no effect. One run each, both changes together:

| | Acknowledged writes/s | Write p50 | Read p99 | Writes with an unknown outcome | Peak node memory |
|---|---|---|---|---|---|
| Before | 112 | 5.1 s | 10 s, the timeout | 4,673 | 640 MiB |
| After | 744 | 0.2 s | 42 ms | 4 | 323 MiB |

The estimate lags a sudden overload: uploads admitted in its first seconds waited up to 6 s. An admitted video takes as long as its share of the
disk allows, which can exceed the generator's timeout.

**Refusals at moderate load.** A leader refuses at once when one shard has too many bytes outstanding, and closed-loop clients gather on the
slowest shard. Chunks were sent again after such a refusal, but bodies of up to 1 MiB were not. Now both are.

**Small bodies on a starved node.** One node shared one core with six busy loops, and 6,000 clients connected at once. The long waits were all first
requests, and the kernel counted overflows of the listen queue. The loop that accepts connections waited in the run queue behind every request of
the connections that it had accepted, so the node's count of requests never reached its limit. A busy node now starts requests in turns, counts those
that wait for a turn, and limits its queue to what it completes in a second. One run each:

| Threads | First request: median, maximum before | The same after | Later refusals: median |
|---|---|---|---|
| 1 | 19.4, 38.3 s | 6.3, 8.9 s if served; 2.8, 3.9 s if refused | 76 ms |
| 2 | 10.2, 15.4 s | 2.5, 7.1 s if served; 3.5, 6.1 s if refused | 111 ms |

## Listings

Asking each of N nodes for a whole page costs N pages. Keys are hashed, so a node holds close to its share of any page. The first
round asks for 1.25 times that share plus 16 entries: 1,560 entries in all for a page of 1,000 on 20 nodes, against 20,000. If a
node's entries end before the page does, as with common prefixes that every node holds, one more round asks for all that is missing.
