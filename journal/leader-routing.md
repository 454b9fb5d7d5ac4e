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

These figures are from the first implementation (commit 64c2604), whose routing script is the same. They are CPU time of HAProxy 2.6 per request, with four threads, in three alternating runs.

| Configuration | µs |
|---|---|
| Round robin | 99, 88, 118 |
| One Lua state for all threads | 184, 190, 184 |
| One Lua state per thread (chosen) | 125, 139, 129 |

A state per thread takes no lock, but each thread must learn each bucket. So buckets that are used only rarely gain little.

The script also holds requests during a failover and runs health checks, which shared one state. A second script for routing would run one request in two
states, which early releases of HAProxy 2.6 are known not to support; that was not tried. So the whole script is loaded per thread:

- The health checks run on the first thread only.
- Each thread releases held requests at its share of the rate. The total stays at most 500 a second, and is lower if held requests are spread unevenly over the threads.
- The later threads load the script after `default-path` has ended, so its path derives from the configuration file's. It is now `haproxy.cfg.lua`.

The tests of holding, retries, `Expect`, reloads and frozen nodes passed unchanged.

## Hot keys and slow nodes

Plain routing would put all protocol work of a hot key, and every range of a video, on one node. So ranges, parts and large bodies
are not routed, and a leader gets at most twice the mean number of requests in flight, plus 16. The rest goes to the least busy node.
These two numbers were not tuned.

## Gain

Eight clients uploaded 50 KiB through HAProxy 2.6.12 to 2 x 5 nodes on seven shared cores. The two configurations alternated on one deployment, for 2 s each, starting with an empty table.

| Configuration | Bytes that the primary sent per uploaded byte | Uploads/s | Median, ms |
|---|---|---|---|
| Round robin | 3.85, 3.85, 3.86 | 1,342, 1,521, 1,662 | 4.6, 3.8, 3.7 |
| Leader | 3.07, 3.07, 3.07 | 1,784, 1,938, 1,556 | 3.4, 3.0, 3.7 |

The floor is 3: two followers and the other cluster. The rates are within the machine's noise. On 2 x 5 separate machines, the first implementation lowered the median write
from 11.5 to 8.7 ms, and the median read from 6.4 to 3.8.
