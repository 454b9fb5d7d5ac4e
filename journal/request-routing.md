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

## Listings

Asking each of N nodes for a whole page costs N pages. Keys are hashed, so a node holds close to its share of any page. The first
round asks for 1.25 times that share plus 16 entries: 1,560 entries in all for a page of 1,000 on 20 nodes, against 20,000. If a
node's entries end before the page does, as with common prefixes that every node holds, one more round asks for all that is missing.
