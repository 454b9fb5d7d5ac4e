# What a write and a read cost in Raft

## Problem

Forty nodes share 32 cores, and each sees only 1,500 to 3,000 writes a second. At that rate most events find the process idle,
so the cost is in system calls and wake-ups. In the first profile of a primary node, system calls took 24%, the Go scheduler 17%,
the appliers 17% and the Raft loop itself 7%. Of its 8,000 socket writes a second, about a third served ReadIndex: 670 rounds of
four messages each, nearly one round per read.

## Method

`bench steady` and `bench failback` with 2 x 10 nodes, 15,000 writes a second and 1 KiB bodies on 16 cores, the density of the one-machine failback benchmark.
Other work ran on the machine's remaining cores and on the same disk. Identical runs ranged from 575 to 669 µs a write over half
an hour, so only adjacent runs are compared. A figure is from one run unless several are listed.

## Built in from the start

These have no measurement of their own.

- One small entry is in flight per shard, and its successor carries the commit index. A node with two leaders proposed 425 entries
  a second for 1,507 commands.
- Raft's storage interface does no I/O. It returns an evicted entry without its data, and the applier or the backfiller reads it.
- The leader applies an entry once any quorum has synced it, even before its own sync returns.

## Repeated backfills

Raft repeats its probe of a lagging follower after every heartbeat, and each copy was queued for the node's one backfiller. Once reading
a probe's entries took over 100 ms, the queue grew faster than it emptied, and every later append to a follower with a queued message
waited behind the copies, in any group. Leaders kept their heartbeats, so status looked healthy. Seed 20192 of the simulation showed it
in 3 of about 140 runs, as a control vote that took over a minute to move.

An append is now dropped if queued ones already cover its start. In virtual time, with 100 entries at 20 ms a read and a quorum that
needs the follower, writes stalled for 32.0 s before and 1.8 s after.

## Read leases

The design began with ReadIndex because the library's leases count ticks, which stop during a pause. A lease on the monotonic clock
has no such flaw, and needs only the bound on clock rates that the epoch lease already assumes. ReadIndex remains the fallback
and the control group's only method; commit a8a7071 has it alone.

| | CPU per write (µs) | Read p50 (ms) | Read p99 (ms) |
|---|---|---|---|
| ReadIndex, 2 x 10 nodes | 659 | 1.5 | 10.7 |
| Lease, 2 x 10 nodes | 575 | 0.7 | 6.5 |
| ReadIndex, 2 x 3 nodes on 4 cores, 3,000 writes/s, alternating | 830, 885, 861 | 2.9, 3.0, 2.9 | 18.3, 15.6, 14.2 |
| Lease, the same | 780, 759, 813 | 1.5, 1.5, 1.4 | 8.1, 9.0, 7.3 |

The first version had a bug. A leased read does not wait for the commit index, on the argument that only the
leader's applied state is ever visible. But a read that was admitted and then delayed past its term ran on a follower, which can be
ahead of the new leader's applier, so a later read regressed. A read is now discarded if the term changed while it ran.

## Followers apply in turn

Followers first applied on the 100 ms tick, for large batches. An execution trace of a drain showed the appliers holding a
processor for over 2 ms 83 times in 5 s, and a node has four followers and two processors. Now one follower starts every 8 ms.

| | Read p99 before the drain (ms) | Write p99 during it (ms) | CPU per write before it (µs) |
|---|---|---|---|
| All on the tick | 6.1 | 381 | 584 |
| In turn (the runs before and after) | 4.8, 4.3 | 192, 191 | 577, 578 |

Three earlier runs on the tick had read p99s of 5.9, 6.8 and 15.6 ms, and drain p99s of 569, 186 and 142 ms. So the gain before
the drain is consistent, and the one during it is not established.

## Tried and rejected

| Change | CPU per write (µs) | Why not |
|---|---|---|
| `GOMAXPROCS=1` in place of 2 | 575 to 489 | Under `bench failback` the baseline's write p99 rose from 20 to 141 ms. |
| `GOMAXPROCS=4` | 586 to 646 | The drain's p99 stayed at about 200 ms. |
| With one processor, sleep 0.7 ms when idle instead of waking for each packet | 486 to 404 | Read p50 rose from 1.2 to 5.1 ms, and it works only by holding the runtime's sole processor. |
| Syncs every 10 ms in place of 5, with one processor | 486 to 482 | Write p50 rose from 10 to 16 ms. |
| `GOGC=400` | 575 to 596 | No gain. |
| `SCHED_BATCH`, with one processor | 486 to 508 | No gain. |
| Profile-guided optimization | 666, 669 to 656, 675 | No gain, and the build takes four CPU-minutes. |
| A scheduler slice of 0.3 ms | 600 to 604 | The drain's p99 was no better (338 ms against 223). |
| Each pair of nodes pinned to two cores | 600 to 527 | The baseline's write p99 rose from 16 to 24 ms, and the drain's was no better. |

## What remains

After the lease, the Raft loop takes 4% of all CPU and the log writer 5%, against 15% for socket writes, 17% for the Go scheduler
and 12% for the appliers. Most socket writes are now a request or its reply, which no Raft change removes.

During a drain on one machine the cores were about 77% busy, yet the threads of each primary node spent 1.1 s per second waiting in
the kernel's run queues. The worst seconds are those in which the old primary's processes boot. That tail follows from sharing
cores, and none of the scheduler settings above moved it.

## Entries for a lagging peer

Only the leader kept the entries that a follower lacked. The others kept one to two checkpoints, about 2 s of a closed-loop load at full scale, and a restart kept less than one.
A change of leader then turned a short lag into a snapshot. Four tests reproduce this, with one snapshot each before the change.

| Case | Change |
|---|---|
| A transfer or an election | Heartbeats carry the group's lowest match index, and every replica truncates by it |
| A restart | The stored replay start covers those entries, for up to 8 checkpoints. A restart replays more only while a peer lags |
| The preferred leader has just installed a snapshot, and would cause the next | It waits until the other followers have passed its first entry |
| An overloaded follower | It counts as streaming for 5 s after an acknowledgement, not for 300 ms after a heartbeat |

The first version still failed the last case: a new leader starts with match indexes of zero, took the follower for absent, and truncated before its first answer.
It now keeps its predecessor's value for 5 s.

Two cases were still unbounded. A follower with a hung disk answers heartbeats, so it counted as streaming and pinned the log of both other nodes; only
acknowledgements count now. And each restart of a follower began the 8 checkpoints anew, so the leader stops reporting a match index that is below its own log.
