# Replicas that are late, and slow failure domains

## Problem

A commit waits for all three replicas unless one is excluded ([fencing-11-window](bug-fencing-11-window.md)), so the latest replica sets the latency of every write. Three cases had no remedy.

| Case | Why |
|---|---|
| A replica with 15 ms syncs | The detector asked for 20 ms above the median, a value from the time when a quorum committed without the slowest disk |
| A replica that is under 10 ms late | Only a marked node was excluded early, and only after 10 ms |
| A slow rack: 3 of 15 nodes send 30 ms late | At most two of 15 could be marked, and an outlier needed a gap to the third slowest node. So none was marked, and write p50 rose from 3 to 35 ms |

## Decision

**The leader measures lateness itself.** For one entry at a time it takes the time from a quorum's acknowledgement to each voter's. A voter whose mean exceeds 2 ms and half of the quorum's own time,
for 0.8 s, is excluded through the existing protocol: a voter mark on the control voters, then a further heartbeat, and only then a commit without it. So the loss stays closed, and only the choice of whom to exclude is new.
At most one voter of a shard is excluded this way. It returns after 0.4 s in time, or 0.5 s without writes.

**One failure domain counts as one slow node**, if it has at most a third of the nodes. No shard has two replicas in it, and the cluster must survive its loss anyway.
The excess for syncs is now that for round trips. Nodes beyond the limit are named by `status` after 10 s.

| Alternative | Why not |
|---|---|
| A shorter grace period for marked nodes | A mark outlasts its cause by up to 16 minutes, and a recovered node misses 2 ms by chance. That was [fix22-01](bug-fix22-01.md) |
| The share of late acknowledgements in place of their mean | A node that is stopped for two thirds of the time answers many in time |
| Marking nodes at a smaller excess | It moves leadership too, which [did not pay](slow-nodes.md#marking-only-a-node-whose-demotion-pays) |

The cost is availability. While a replica is late under load, its shard needs that replica's two peers, or `shard resume`, to return from a power loss one node short.

## Measurements

| Setting | Before | After |
|---|---|---|
| The slow rack, on 2 x 15 processes at 750 writes/s (one run; the machine was busier during its baseline of 4.8 and 16 ms) | Write p50 35 ms, no mark | p50 2.3 ms, p99 8 ms; all three marked |
| One of five nodes sends 8 ms late, from 5 s on; three alternating runs on a busy machine, with a baseline of 2 to 3 and 6 to 9 ms | p50 10.0, 10.1, 10.5; p99 18, 19, 30 | p50 2.2, 2.1, 2.6; p99 10, 12, 162 |
| The same with 15 ms syncs | p50 2.2, 2.2, 2.6; p99 14, 9, 18 | p50 2.3, 2.5, 2.1; p99 14, 20, 14 |
| One replica with 5 ms syncs, in virtual time | Every write takes 5 ms | No write waits for it after 1.5 s |

The 15 ms syncs gained nothing here: under this load they queue behind each other, which took them past the former 20 ms. The run with 162 ms had a load average of 60, and was not explained.
