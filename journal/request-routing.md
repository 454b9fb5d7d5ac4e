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

## Listings

Asking each of N nodes for a whole page costs N pages. Keys are hashed, so a node holds close to its share of any page. The first
round asks for 1.25 times that share plus 16 entries: 1,560 entries in all for a page of 1,000 on 20 nodes, against 20,000. If a
node's entries end before the page does, as with common prefixes that every node holds, one more round asks for all that is missing.
