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
