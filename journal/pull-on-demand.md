# Pull on demand

## Problem

Five seconds into a drain that the link's rate bounded, 1 of 30 reads was current. Users waited for terabytes that they had not asked for.

## Decision

The new primary's shard leader asks for a Bloom filter of the old primary's backlog, at 16 bits a key. A request that matches it waits
for one round trip, whose reply is an ordinary offer. Nothing is stored and no dirty entry is cleared, so the proof for duplicated and
reordered offers covers pulls.

| Option | Why not |
|---|---|
| The sender pushes its filter | It must notice each new leader of the receiver. The backlog of an ended epoch only shrinks, so a filter outlives the sender's leader, and a new receiver just asks |
| No filter: pull every key that is not of the current epoch | Most reads of an archive are of clean keys, and each would wait a round trip |
| Sorted 32-bit fingerprints, with one bit for "settled" | About two pairs collide among 140,000 keys. Settling one key would hide the other's change. The settled keys are now an exact set |
| Any merged offer settles its key | An offer that was in flight at the cut arrives after the failover without the key's last change. Offers now carry the epoch that the sender had logged before it read them |
| Prefix tombstones in the filter | Each prefix length costs a lookup and false positives. The sender ships them before the filter, which also corrects listings |
| A second, urgent shipment for a pulled video | It waits for the blob lock of the first, which shares the link with 511 others. The first is now interrupted and resumes as urgent |

These were rejected by reasoning, not built. A revocation had the same priority inversion as the pulled video, and takes the same path.

## Measurements

One run on one busy machine: 2 x 3 nodes, 2 shards with 112,000 dirty keys each, a 40 ms link of 8 MB/s, 1,500 writes a second. The drain took
14.0 s, and the stale window was 1.0 s. 3.9% of requests pulled, with a p99 of 91 ms against a limit of 119.

With real sizes on a link of 30 MB/s and data in memory, the drain took 24.1 s and the stale window was 0.8 s, or 11.5 s for bodies over 1 MB.
Pulled requests missed their gate, 90 ms against 69: it leaves no time to transmit a large photo. On a saturated disk, where the median write took
500 ms, most pulls missed their deadline and the stale window was 28 s of a 52 s drain.

Pulls made the benchmark's probe of deletes meaningless, because its reads pulled what they sampled. It now reads the status first.

## Faults that the scripted tests found

- The content pipeline asked the peer before a shipment joined the queue for the link, not when it left it. With every object overwritten
  after the first megabyte, it still sent 8.4 of 8.4 MB of photos and 18.9 of 18.9 MB of videos. For a photo it sent back the peer's own newer body.
- While the receiver elected a leader, the router repeated each chunk in flight to every replica, without a credit: 20.0 MB for a video of 12.6.
  A request that holds a credit is now sent once, and a heartbeat finds the leader.

## Stale reads long after the first filter

The stale window was 44 s at full scale and 14 to 34 s on one machine. It ends with the last stale read, so one event sets it. A trace of every
pull in two small failbacks found no key missing from a filter and no error of the checker. One run had a window of 0.8 s. The other had one stall
of the machine, which gave 70 stale reads and a window of 4.3 s. The other causes below were found by reading, and each has a test.

| Cause | Change |
|---|---|
| A request gave up 250 ms after the round trip (37 of the 70 reads). An election on the sender takes 600 ms | It waits while the peer's shard is available, up to 950 ms |
| After one late pull, no request pulled until the next reply (the other 33) | Probes decide availability, and a late pull does not |
| A new leader had no filter, and then pulled nothing | Without a filter every key matches |
| A new leader served reads before its worker had started | The first request starts the worker |
| A new leader on either side needed a connection, which takes three round trips | The probes keep the connections to all replicas open |
| A paused leader resumed with its pull timed out, and answered | It confirms its leadership again first |
| Pull number 129 of a shard was skipped | It queues |

Copying the filter to followers was rejected without being built. It triples the memory, the settled keys would have to follow, and a restarted
replica would still have none. Raising the timeout alone would hold requests for a second whenever the link fails.

Probes alone were not enough: a peer with hung disks answers them, and every request for a stale key then waited 950 ms for as long as that lasted.
Requests now stop waiting once one has timed out while no other pull succeeded. Their pulls still run, so a stall costs one more round trip of stale reads.

In virtual time on a 40 ms link, where a commit takes no time, 100 concurrent pulls take exactly one round trip. Two queues that only show under load were
removed without a separate measurement: the sender read a packed body as background work, behind credits and the drain's connection, and the merge yielded its processor.

`bench failback --nodes 5 --concurrency 256 --backlog 100000 --rate 1500 --link-delay 40ms --link-rate 4MB` drains in 16 to 18 s. One node of each cluster was paused for 1.2 s
during it, on a machine with a load average above 100.

| Build | Stale window of each run |
|---|---|
| Before | 12.0, 11.9 s |
| Without the second confirmation of leadership | 11.4, 1.3 s |
| With it | 1.7, 11.3, 1.4 s |

In the run of 11.3 s the write p99 itself was 1.5 s, and 19 pulls were incomplete. The median pull took 120 to 195 ms in all of these runs, against 49 ms
without the cap. The likely cause is the drain's batches on the link, each of which occupies it for 48 ms.
