# The sender builds the packs

## The problem

Each backlog byte went to its shard's leader on the new primary, which encrypted it, encoded it and sent it out again. At [full size](where-the-time-goes.md)
80% of the batches in flight waited there for a pack, and nobody was busy.

The question for separate machines was whether fragments that go straight to their disks keep their speed with one slow sender and one slow receiver, and what limits them then.
One machine cannot say, because both clusters share its disk.

## Roofline

For one body of 4 KiB and the code 3 + 2, from microbenchmarks of each step on a busy machine. System calls are left out: there is about one for each 64 KiB, on each side and on the disk.

| Step | Sender, µs | Receiver, µs |
|---|---|---|
| Copies: two of the body and two of its fragments; three of the fragments | 0.7 | 0.6 |
| CRC-32C | 0.2 | 0.3 |
| The body's own cipher, with its key schedule | 2.2 | |
| Reed-Solomon | 0.2 | |
| TLS for 6.7 KiB | 1.8 | 1.8 |
| Sum | 5.1 | 2.7 |

With 2.5 million changes on 2 x 5 machines, a node has 215,000 such bodies: 1.1 s of one core on a sender and 0.6 s on a receiver. Its 1.47 GB of fragments need 4.7 s at 315 MB/s.
So the network is the limit, and the builder's code is not worth tuning. In a profile, reading, encrypting and encoding took 17% of a sender's 1.1 cores.

## The design

The leader collects only the locations of bodies, and a replica builds each pack. The unreleased commit 64c2604 also replaced the receiver's collector, by a relay of whole packs.
That was not ported. A relayed pack reads its bodies late and by reference, so pinned versions, placeholders, superseded content and the link's priorities all need a second implementation.
The existing route already sends plain bodies under those rules. It stays, for scarce links and as the only fallback, and a rolling upgrade needs it anyway.

A pack's reservation overlaps with its filling, and the receiver draws the numbers from a batch. A pool of reservations at the sender would save one round trip of the first pack, and its placements would age.

## Small bodies

Separate machines, 2 x 5, 1.25 million changes, 7,500 writes a second, 40 ms, one slow sender and one slow receiver. It is one commit with the route on and off, and **one run each**.
The receivers lost up to 51% of their processors to their hosts. The baselines differ almost threefold, so the latencies are not comparable.

| Route | Drain | 50% and 90% drained | Write p99 before and during | Peak memory |
|---|---|---|---|---|
| Plain | 31.3 s | 11.7 and 25.8 s | 101 and 147 ms | 800 MB |
| Packed | 18.0 s | 11.0 and 14.0 s | 281 and 473 ms | 918 MB |

The first half took as long either way, and the gain is in the slow shards. The network would need 2.4 s. What remains:

- The restart took 2.3 s, and the first packs were committed in the fourth second.
- A quarter of the packs took the plain route, because stalling receivers looked like a scarce link. That is fixed below, and was not measured again.
- The last two shards had the leader that lost 51% of its processors. They ended 6 s after the median one. Their records pass through that leader on either route.
- 80 of 242 packs left out a late fragment, which the receiving cluster must then rebuild.

One machine, 2 x 3, 1.2 million changes, alternating, before the changes to the order of fragments and to the meter:

| Route | Drain | Write p99 during it |
|---|---|---|
| Plain | 9.9, 12.4, 19.9 s | 82, 165, 159 ms |
| Packed | 8.5, 14.4, 14.4 s | 134, 225, 365 ms |

That shows no gain, and a worse tail. Both routes fell to a third of their rate at times, with idle processors, which suggests the shared disk's throttle. While that did not happen,
the receivers took 120,000 offers a second on 11 cores, against 92,000 on 13.

## Choosing the route

A node's link is scarce if bodies wait for it three quarters of a second and move at under 40 MiB/s. The threshold is from an experiment with plain TCP, in which the plain route at 48 MB/s doubled users' p99.

| Attempt | Result |
|---|---|
| A window for each destination from the start | Their minimums together flood a slow link. One shared window now serves until the link is known to be ample |
| Choosing a large body's route before it waits for the window | All 512 shipments had chosen the plain route before the first measurement. The choice is now made after the wait |
| Waiting time and rate alone | Receivers that stall shrink the window as a queue does. In virtual time, stalls of 120 ms sent 6 packs' bodies along the plain route. None does now that a link counts as ample if a quarter of the pieces meet no queue |
| Keeping the measurement across a failover | A cut link looked scarce, so a drain after a short cut began on the plain route. A planted defect showed it, by going unnoticed. The meter now starts anew in each epoch |
| All packs of a node share each path | A goroutine profile showed six packs sending at once while no record moved. Fragments now take turns. Not measured by itself |

## A capped link

With one cap of 20 MB/s for all nodes, 668 MB of real sizes drained in 35.6 s on one machine, which is 1.07 times their transfer time, restart included.

With a cap for each node, the node with the most videos ends last: by calculation 12% after the mean of 5 nodes, and 23% after that of 40. So idle nodes forward whole requests.
In virtual time, one shard then drains in under 4/9 of the time that its leader alone needs, with three nodes. This has not run on separate machines.

It first delayed a pulled video from under 8 s to 13 to 21 s, on a link of 200 KB/s for all nodes, because priorities hold only within a node. Handing over only urgent bodies while there are any did not help, since the forwarding nodes
still held earlier ones. A node now asks for no help below 1 MiB/s.

## Not covered

The check after a drain reads the bodies that a pack's manifest lists. A body that has moved to a retained copy by then is covered only by the parity.
