# Switchover without a failed request

## Problem

When a switchover activates the new epoch, the old primary's nodes hold requests, and load balancers keep sending them more for a few health checks.

## Options

1. **Answer 503 and let the endpoint retry.** HAProxy retries only bodies that fit its buffer, and has no server at all between the old cluster's
   fall and the new one's rise. Clients that use the nodes' own URLs see errors.
2. **Proxy HTTP to a node of the new primary.** This needs a client, the other cluster's S3 ports and TLS trust, and cannot help a request whose body has
   been read.
3. **Give the old nodes a lease for the new epoch.** A lease is a statement about the epoch record, not about a cluster. A gateway already routes to
   the shards of either cluster, so it sends the write to the owner of the epoch in its lease.

Only the third was built. `Forwarding` is a flag in the configuration for 3 s, so that its end is ordered like any other change and the next switchover
knows whose leases to seal. A timer on each node would not do: a paused node could start forwarding at any later time. The old nodes pass their health check
for the first half of the period, so a balancer always has a correct server. The command returns only after the period; from then on the old primary
refuses writes, as P3 says.

Reads are forwarded too. Otherwise a client behind the balancer could write through `b` and then read an older value through `a`.

## Measurements

`epochstore bench steady --event switchover`, 2 x 20 nodes on one shared, overloaded 32-core machine. One run each.

| Writes/s | Round trip | Failed requests | Longest request |
|---|---|---|---|
| 6,000 | 0 | 0 | 350 ms |
| 6,000 | 40 ms | 0 | 434 ms |
| 20,000 | 0 | 5,561; the first was never sent by the load generator | 1,622 ms, against 1,671 ms before the event |

The last run says little: the machine could not sustain the rate even without a switchover.

## What failed

Control leadership moves to the new primary at activation, just when every held request waits for a renewal. The guess was that postponing the move until
forwarding ends would shorten the hold. In virtual time with 40 ms between the sites, 15 switchovers each, the longest write rose from 139-179 ms to
164-255 ms, so the move stays at activation.

## The 1.8 s request

On 2 x 40 [separate machines](separate-machines.md) at 60,000 writes/s, the longest request was 1,827 ms, and the write p99 stayed near 1 s for three
seconds with idle processors. That run has not been repeated, so its cause is not proven. What follows is from virtual time and from one machine.

### The protocol alone takes 0.56 s

2 x 40 nodes in virtual time, 200 writes/s a node, round trips of 40 ms between the clusters and 5 ms inside one. One run at 49101dd:

| Phase | Time |
|---|---|
| Seal the nodes | 22 ms |
| Drain the shards: two rounds of the offer pipeline | 191 ms |
| Activate the epoch and renew the old primary's leases | 20 ms |
| Forward a write: three round trips for a new connection, and one for the write | 170 ms |
| A forwarded read also waits until the held writes have replicated back | 158 ms |

### A packet limit reproduces the tail

The real machines spend a core on a tunnel. An experimental build gave each simulated node one queue for all its socket writes in both
directions, sized so that the busiest node, at 1.45 times the mean, was 90% loaded at 1,500 writes/s a node. This is a model, without packet loss or a limit on the clients.
Requests sent straight to the new primary then took up to 750 ms, and still 260 ms when the load ended 0.9 s later, while the median had
long recovered. The held requests, about 3,000 TLS handshakes and 40,000 leader probes arrive together, and the busiest node has little capacity to spare for them.
With 10 nodes there was no such tail, at 80% mean load.

Three changes followed:

- **Probe later** (3b3f9c0). A request that was 50 to 100 ms old probed its shard's followers in every tick. With 80 shards, any queue thus added up to 3,200
  messages a second to a node's 2,000 requests. Probes now start after 400 ms, which is still before an election can end.
- **Connect first** (24d2b9f). Before the hold, every node connects to the standby's leaders. This adds about 0.7 s to the command at 2 x 40.
- **Serve reads during the drain** (8f30a2c). The shards' own seals stop writes, so the nodes' leases are now voided after the drain. Reads are held only for the activation,
  and few are forwarded. A read in flight at that moment is labelled `fenced`.

The longest request in the model, in three runs that start at different points of the offer pipeline's round. No request failed.

| Build | Longest request (ms) | Probes |
|---|---|---|
| Before | 750, 860, 943 | 38,000 to 41,000 |
| Probe later | 853, 724, 1,150 | 1,300 to 2,200 |
| Connect first | 901, 1,282, 916 | 43,000 to 52,000 |
| Serve reads | 782, 730, 831 | 36,000 to 39,000 |
| Connect first, serve reads | 820, 849, 1,105 | 39,000 to 48,000 |
| Probe later, serve reads | 673, 638, 677 | 800 to 1,000 |
| All three | 442, 657, 957 | 6 to 2,900 |
| No pause between offer rounds during the hold and the forwarding | 756, 869, 912 | 36,000 to 39,000 |
| All four (kept) | 415, 462, 503 | 0 to 90 |

No change helps much alone, and connecting first is worse alone. Its gain is clear only with the other three: without it they gave 636, 762 and 790 ms.

With real processes, run alternately on 4 cores with the data in memory (`bench steady --event switchover --link-delay 40ms --nodes 3 --rate 4500 --hot-keys 20000`):

| Build | Longest write (ms) | Longest read (ms) |
|---|---|---|
| Before | 360, 342, 401 | 528, 471, 475 |
| All three | 287, 283, 319 | 268, 255, 266 |
| All four | 233, 254, 247 | 165, 197, 164 |

With `--event pause-node`, the longest request was 1,040, 1,016 and 819 ms before the three changes, and 1,090, 1,081 and 872 ms after. Each pair
is about 50 ms worse, which three runs cannot separate from the random election timeout.

### What failed

- **Probing only a shard that has not replied for 400 ms.** After a hold, no shard has. It still sent 14,000 probes, and gave 1,071, 752 and 867 ms.
  With the other two changes it gave 579, 677 and 689 ms, about the same as the plain delay, for more state.
- **Looking for a window or a retry backoff in front of forwarded requests.** A 4 KiB write passes no window, and on an open connection it takes one round trip.
- **Sizing the packet limit from the mean node.** At 80% and 85% of the mean, the busiest node is overloaded before the switchover, and neither run finished.

## A large upload during the forwarding

A forwarded read waited for its shard's shipped version, which one queued body holds back. It now waits for the offer pipeline, and then only
for queued bodies of its key or its listing's prefix. On 2 x 4 nodes at 600 requests/s, the new primary got a 40 MB upload just after its
activation, with 5 MB/s and 40 ms on the link:

| Build | Failed requests, of about 1,900 | Longest read (ms) |
|---|---|---|
| 4ddd2af, one switchover | 6 | 5,242 |
| Waiting by key, three switchovers | 0, 0, 0 | 342, 372, 439 |

A forwarded read of that upload itself still fails after 5 s. Answering it at once would let the same endpoint return 404 afterwards, and
answering from the old primary's shards would hide a write that the client has just made.

## Uploads that outrun replication

The command waited for a low lag, but nothing made the lag fall. With four uploaders of 512 KiB at twice the link's rate, it timed out after 30 s.
Now it asks all nodes, twice a second, to hold the commits of large bodies until its next request. The same test switches over, and its
longest upload takes 693 ms. The last sample is taken under such a hold, so the seal usually finds no large body to ship.

The hold is not in the configuration, so an interrupted command leaves nothing to undo. A hold that grows until the backlog shrinks would always
converge, but would delay requests for seconds, so it was not built.

A backlog of 4 to 8 MiB also waited 500 ms for its pack to fill, which held writes for 654 ms in virtual time. Packs are now written after 25 ms while requests wait.
