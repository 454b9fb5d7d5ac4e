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
