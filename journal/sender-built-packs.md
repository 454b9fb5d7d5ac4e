# The sender builds the packs

## The problem

In release 1.1.0 each backlog byte went to its shard's leader on the new primary, which encrypted it, encoded it and sent it out again. On 2 x 5 machines with
2.5 million changes of 4 KiB, a receiver used 3.0 cores and sent 100 MB/s while a sender used 0.9. The drain took 23.0 s, and write p99 rose from 13.4 to 56.8 ms.
With real sizes and 10 MB/s for each node, it took 1.6 times as long as its bytes need.

All figures below are single runs on machines whose speed varies, and other changes were made between them. They show directions, not ratios.

## Roofline

The backlog is 4.45 GB, so 890 MB for each node, and 1,480 MB as 3 + 2 fragments. These machines carry about 240 MB/s, so the network needs 6.2 s.
A drain of 20 s needs 74 MB/s into each receiver's disk. On the capped link, 2.5 GB at 5 x 10 MB/s need 50 s, and would need 84 s with parity.

## The design

The leader collects only references to bodies. A job of about 8 MiB goes to a builder, which reads the bodies when its turn comes. The builder either
streams fragments to the other cluster's disks or relays the plain bodies to one of its nodes. Both end in the same function, and the receiver's collector is gone.

## Small bodies

| Run | Drain | Write p99 | A receiver |
|---|---|---|---|
| First version, with no pacing | 22.4 s: nothing for 5 s, then 90,000 objects a second | 53 to 81 ms, on noisy machines | 2.7 cores, 35 MB/s out |
| Final, with the governor and routing to leaders | 23.3 s; the last 10% in 1.8 s | 10.8 to 18.7 ms; the limit was 15.8 | 2.1 cores, 21 MB/s out |
| 1.2 million changes, in packs, with cold caches | 11.7 s | 18.1 to 23.7 ms; the limit was 23.0 | 2.1 cores, 30 MB/s out |
| Final on 2 x 40 machines, 20 million changes, 7 + 3 | 36.1 s; the last 10% in 1.8 s | 50.2 to 53.0 ms | 1.9 cores, 17 MB/s out |

The route can therefore carry a drain of about 16 s, and users' latency sets the rate. A sender uses 1.6 to 2.2 cores and up to 790 MB; the peak on 80 machines was 941 MB. A seventh of its processor time
goes to the index lookups that a helping replica repeats.

A trace showed three causes of the slow start. Their fixes were not measured one by one.

- The backlog waited a second for the short round that the outage had interrupted. One command now claims everything.
- The window of offers began at one pack and grew only with acknowledgements, each of which now takes a whole pack. The governor paces the start, so the window is fixed.
- Nothing is acknowledged before the first pack, so packs start at 256 KiB and triple.

## A capped link

| Step | Time / (bytes / link rate) |
|---|---|
| One video in virtual time; the window grows when a pack completes | 1.77 |
| The leader asks several nodes for their queue lengths, and the window grows when a pack is assigned | 1.16 |
| That version on 2 x 5 machines with real sizes | 1.64 |
| With the three changes below | 1.29, within the gates for reads and writes. Pulls had a p99 of 303 ms against a limit of 104 |
| The same on one machine, with one cap for all nodes | 1.13 |

- A piece's round trip included the queue of the opposite direction, where the new primary replicates at 60% of the link. Confirmations now carry the peer's monotonic time, and that queue is subtracted.
- A pack that was sealed by age freed only its own size of the window, so packs stayed at 1.5 MB. A pack now keeps filling while two others are on their way.
- A node runs six jobs instead of three, because a job holds its slot while its relay writes.

The target of 1.1 is missed. The link carried 43 of 50 MB/s from the 16th second on, and about 37 before. In that first part, 61 small packs went as fragments. Why the rest is unused is not known.

## Choosing the route

A window grows until its pieces queue for half a round trip, so a queue shows that the link is the limit. A single threshold on the share of queued bytes misjudged 3% of the
packs on the capped link and about 7% on the free one. It now has hysteresis, and a node that reaches 40 MB/s always sends fragments, because relaying 48 MB/s doubled users' p99 in an
experiment with plain TCP. After the start, neither run misjudged a pack. The cost is parity on a link that is capped above that rate.

## What failed

- **Reading a relayed pack whole before sending it.** At 1 MB/s, 8 to 17 MB of content crossed the link after it had been superseded. The builder now reads 256 KiB at a time.
- **Asking whether a chunk's blob is referenced.** A superseded upload is retained, so it is. The reference names the record instead.
- **Sharing every backlog among nodes.** Priorities hold only within a node. With one cap for all nodes, a pulled video took 21 s instead of under 8. Nodes now help from 32 MiB of backlog; above that, the delay remains on such a link.
- **Asking again for every waiting body.** 512 offers for bodies of 8 KiB took most of a second of a slow link.

## Not covered

The check reads the bodies that a pack's manifest lists. A body that has moved to a retained copy by then is covered only by the parity.
