# Sending requests to their leader

## Problem

With round robin, all but one in n requests entered at a node that did not lead their key. Each paid a round trip and sent its body
again, and a slow gateway delayed a full share of all requests.

## How the table reaches the load balancer

A key's hash is seeded with its bucket's ID, so the load balancer needs the ID of each bucket and the leader of each shard.

| Option | Verdict |
|---|---|
| Poll a table of all buckets and leaders | Not built. It lists bucket names, so it needs a credential on the load balancer. It grows with the catalog, and is stale for one interval after each election |
| Correct the load balancer in the response of a misrouted request | Chosen. It holds only buckets in use, and one extra hop repairs any entry. Only an authorized request gets a hint |

## HAProxy

Its `xxh3` converter takes only a constant seed, so runtime maps alone cannot find a shard. Lua can call the converter with any seed.

CPU of HAProxy 2.6 per request, with four threads and 32 clients on loopback, in three alternating runs on a busy machine:

| Configuration | µs |
|---|---|
| Round robin | 99, 88, 118 |
| One Lua state for all threads | 184, 190, 184 |
| One Lua state per thread (chosen) | 125, 139, 129 |

A state per thread takes no lock, but each thread must learn each bucket. So buckets that are used only rarely gain little.
`lua-load-per-thread` with a relative path failed with more than one thread, because the later threads load it after `default-path` has ended.
The script is therefore named after the configuration file.

HAProxy was cheap enough, so no proxy of our own was built. The endpoint of `dev up` stays round robin, which keeps the forwarding path under test.

## Gain

2 x 5 machines, 7,500 writes/s of 4 KiB from one generator, with HAProxy on a machine of its own. A TCP echo took 2.2 to 3.0 ms.
These are three alternating runs of 7 s each on one deployment, too short for packing. Latencies are in milliseconds.

| Routing | Write p50 | Write p99 | Read p50 | Server CPU per write, µs |
|---|---|---|---|---|
| Direct, any node | 12.5, 11.5, 10.1 | 21.4, 22.8, 18.4 | 6.8, 6.4, 5.3 | 1,378, 1,383, 1,435 |
| Direct, leader | 10.4, 8.6, 8.7 | 18.6, 14.3, 15.7 | 4.1, 3.3, 3.8 | 1,279, 1,289, 1,344 |
| HAProxy, round robin | 14.6, 737, 14.7 | 23.7, 5,014, 42.8 | 9.2, 733, 9.3 | 1,384, 1,232, 1,415 |
| HAProxy, leader | 12.5, 11.4, 10.6 | 19.6, 20.0, 17.0 | 7.2, 6.0, 6.0 | 1,242, 1,272, 1,317 |

Routing saves about what HAProxy's own hop costs. HAProxy used 45 s of CPU with routing and 43 s without, for about 270,000 requests each.
The second round-robin run collapsed after 2 s, with 2,294 failures, of which the first was a `503` after 1.1 s. The cause is unknown. A suspect is
a burst of new connections that ran into the connect timeout, which marks a node down. That could happen with routing too.

On three local nodes, uploads of 50 KB with Unicode keys made the primary send 3.75 bytes per byte with round robin and 3.11 with
routing from the AWS CLI, and 3.72 and 3.04 from rclone. The floor is 3.

## Hot keys and slow nodes

Plain routing would put all protocol work of a hot key, and every range of a video, on one node. So ranges, parts and large bodies
are not routed, and a leader gets at most twice the mean number of requests in flight, plus 16. The rest goes to the least busy node.
These two numbers were not tuned.

The same rule acts before a health check can. One run each through HAProxy, with three local nodes, 1,000 writes/s and no client retries:

| Fault of one node | Round robin | Routing |
|---|---|---|
| Killed | 85 failed requests | 9 |
| Paused | 1,032 failed requests | 151 |
| Starved of CPU | Write p99 34.8 ms | 12.4 ms |

## The benchmark's final check

Routing was expected to speed it up, and did not: 87,000 to 95,000 reads a second, against 84,000 to 109,000. Neither the servers nor the
generators used more than half of their cores. The likely limit is the network of the two generator machines, which receive every body from both clusters.
