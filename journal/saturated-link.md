# A saturated link

## Problem

On a link of 700 kB/s a revoked photo stayed public for up to 7 s, sometimes without `x-epochstore-pulled`. On a link of 10 MB/s a node,
a drain took 1.4 times as long as its bodies need.

## Pulls

Probes, revocations and bodies of 1 MiB shared one connection. After 400 ms behind a body the peer counted as unreachable, and requests then
neither pulled nor said so. Bodies now have their own connection, and a late pull is repeated without its body.

Attaching a body only if the link is fast enough was not built: the rate is unknown at the start of a drain, when most pulls happen.
Always sending both requests would double their cost.

## The queue of a shared link

Each node's window had a floor of 64 KiB. A node at that floor took the round trip for the link's own, and added half of it. That drove the others to their floors, and so on.
The longest queue in three minutes of a model, with a round trip of 40 ms:

| Design | 3 nodes, 700 kB/s | 5 nodes, 10 MB/s | 40 nodes, 2 MB/s |
|---|---|---|---|
| Before | 2,207 ms | 1,454 ms | 5,891 ms |
| A floor of 4 KiB, and a common pause by the wall clock | 373 ms | 148 ms | 2,565 ms |
| Also samples of 512 bytes during the pause | 249 ms | under 120 ms | 751 ms |
| Also no growth from the round trips after it, and smaller pieces (kept) | under 200 ms | under 120 ms | under 500 ms |

Without samples in the pause, each node measured the burst with which all resumed. The model's clocks agree; offsets within a cluster were not tested.
Bytes that are in flight when the rate drops must still cross, which takes 4 s after a drop from 50 to 1 MB/s.

## Filling a capped link

A trace on 2 x 5 machines, with 1,459 MB of bodies and 625,000 deletes and ACL changes, accounted for these bytes:

| Relayed bodies | Batches of records | Fragments with parity | Pulls | Single offers | Receipts and the rest |
|---|---|---|---|---|---|
| 1,458 MB | 40 MB, or 62 bytes a record | 21 MB | 10 MB | 7 MB | 3 MB |

So the bytes alone take 1.055 times as long as the bodies, and the restart adds 0.025. The rest was an idle link:

| Cause | Change | Its own gain |
|---|---|---|
| Receipts queue behind the other direction, so a window stalls and then bursts. Nodes sent about 8.3 MB/s | On a saturated link the window sets a rate | From 85% to 97% of the link in a model |
| A node that was marked slow got no packs, which lost a fifth of the link | It gets them while the link is saturated | Not measured |
| The last 32 MiB of a shard used one node, in packs of 8 MiB | Helpers stay, packs shrink, and chunks are read ahead | The second half of a simulated drain, from 1.27 to 1.13-1.22 |
| A window that was growing met no queue, so the node sent parity, which shrank the window again | Such pieces no longer show spare capacity | Fragments ended |
| The floor of a class counted messages, so bodies took half of the link from batches of 8 KiB | Their pieces shrink to the batch's size | One second of batches, from 2.1 s to under 1.2 in a model |

Starting videos first was not needed: they finish last, but fill the link until the final second.

Each row is one run. None passed all latency gates.

| Setting | Build | Drain / bodies' time | Deletes and ACL changes | Stale window | Pulled p99 (limit) |
|---|---|---|---|---|---|
| 2 x 5 machines | Before | 1.40 | 6.6 s | 0.7 s | 322 (114) ms |
| | The third change; one node marked slow | 1.68 | 7.2 s | 0.8 s | 408 (113) ms |
| | All but the fourth change. Three nodes alternated between the routes throughout | 1.51 | 5.2 s | 0.6 s | 367 (129) ms |
| 2 x 3 nodes on a busy machine, a cap for each node, no additional deletes | Before | 1.55 | | 0.4 s | 189 (71) ms |
| | All, but two nodes began with parity | 1.15 | | 0.4 s | 146 (77) ms |
| | All | 1.13 | | 0.6 s | 122 (68) ms |

The final build has not run on separate machines. The rows "Before" include the body's transfer time in the pulled p99.

## What a pull waits for

On the separate machines the sender answered most pulls in under 1 ms, and the merge took 3 to 15 ms. On an idle link the call took 40 to 45 ms. With both directions
saturated it took 65 to 110 ms, because each holds a queue of 20 to 35 ms. A shorter target saved 6 ms a direction in the model, and cost up to 2% of the rate. It was not kept.
Single calls took 200 to 600 ms, with bodies as small as 12 KB. Connections across the link had retransmitted up to 3% of their bytes, so packet loss is the likely cause.

## A failure that was not reproduced

`TestOutageWithSecondFailoverDuringTheDrain` failed once, and only its nodes' logs were kept. Saturation was the first guess, but the logs show that the silent peers were the
test's own cuts, and that it failed after the last one, too soon for a timeout. It then passed 94 times on that commit, most with the second cut at varied times.
`drain-report`, which the test calls many times, failed whenever a leader stalled for 250 ms. That is fixed, but is not known to be the cause.
