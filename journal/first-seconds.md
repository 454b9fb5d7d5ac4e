# The stale window, and the deadline of corrections

## Problem

On 2 x 40 machines the stale window was 3.1 s, and deletes were durable after 11.9 s ([that run](where-the-time-goes.md)). With 2 x 20 nodes on one machine they were 1.8 to 2.1 s and 5 to 6 s. The targets are 1 s and 5 s.
Both figures are the maximum over all shards, so the question was what the last shard waits for.

## Where the time went

**The logs of the run on 2 x 40 machines.** The median node served after 0.19 s and had its leaders after 0.56 s. That is one handshake, a call to the control group and an election, at 40 ms.

| Shards | What they waited for |
|---|---|
| 5 of 80, whose preferred leader did not win | A whole election timeout: another replica led only after 1.3 to 1.55 s. Two nodes had lost 58% of their time to their hosts, and served after 0.7 s |
| The same | A transfer back to the preferred leader, after 1.9 to 6.5 s. It restarted the pass of corrections, three times on one of those two nodes |
| Those with a governor at 32 on the receiver | Their corrections took over 5 s. The median shard's took 3 s |

**A profile of 2 x 4 nodes on seven cores,** where each node has the work of the default benchmark. Leaders were elected after 0.6 s, but served only after 1.2 to 1.9 s.
Of the first 4.5 core-seconds, replay took 1.15, two thirds of it for followed shards. Booting took 0.35, the filters 0.24 and handshakes 0.11. The new primary's catch-up arrived in the same second, and took about 0.7.

**A flaw.** The first pass did not count its offers. One new dirty entry therefore made the whole pass look like a growing backlog, and it bypassed the governor. A primary always has one, and a standby gets them from merges.
So the pass was either unlimited, which caused the worst second of users' latency, or had no lower limit at all.

## Changes

| Change | Its own effect |
|---|---|
| A node replays the shards that it will lead first, and then one other shard a tick, for at most 1.5 s | Measured only together with the next two |
| The catch-up's corrections yield to the drain for 5 s | Its backlog after 3 s is 67,000 to 76,000 objects in place of 16,000 to 35,000 |
| A standby's corrections are elastic while they keep a schedule of 3 s, and urgent at a bounded rate otherwise | Seven cores, one run each: deletes after 8.1 s with a wholly elastic pass, and 3.8 s with the schedule |
| A probe reports a leader that still replays | The last row below, with two changes that do not shorten a start. Requests now wait for the replay, where they were stale |
| After a restart, the other voters campaign 0.3 s after each more preferred one that could win | In virtual time, under 0.3 s if the preferred leader lacks the last entry, and under 0.7 s if it is absent |
| That first leader stays for 15 s | Not measured. It covers the transfers above, and gives the detector of slow nodes time |
| A shard that has drained collects no tombstones for up to 10 s, while others have not | On seven cores that was 1.6 of the 60 core-seconds of a drain, all in its last seconds. Not timed |

The default `bench failback` on 32 quiet cores, two runs of each variant in turn, without encryption and without the final reads. The host took 5% of the time of the first pair of runs.

| Variant | Stale window (s) | Deletes (s) | Drain (s) | Write p99 (ms) |
|---|---|---|---|---|
| Before | 2.74, 2.23 | 7.4, 8.0 | 22.2, 15.4 | 1,679, 770 |
| The first three changes | 1.37, 1.35 | 6.3, 5.3 | 18.5, 15.3 | 1,073, 532 |
| And without [the rules for a saturated machine](saturated-machine.md) | 1.33, 1.69 | 6.2, 7.7 | 18.6, 18.3 | 1,343, 586 |
| And a profile-guided build | 1.19, 1.18 | 7.8, 6.4 | 19.4, 17.6 | 1,012, 614 |
| And huge pages, and the earlier probe | 0.84, 0.86 | 6.4, 6.1 | 14.7, 19.8 | 590, 483 |

## What failed

- **A profile-guided build.** No gain in the drain or in p99, and a longer build.
- **Transparent huge pages for the heap.** The first touch of a page costs a virtual machine most: 1.7 core-seconds in a restart on seven cores, against 0.55 for all page faults without. Index lookups gained about 15%, and the drain nothing that two runs could show.
- **A floor at the receiver,** like that of `--min-drain-rate`. Not built: a batch that misses the budget waits for the governor, and a shard's window holds two thirds of its corrections. So the sender bounds the batches that can wait.
- A wrong guess: that one stage would dominate the drain's processor time. A drained object costs the receivers about 43 µs and the senders 14, and no function takes over 5% of the machine.

## What stands in the way on one machine

Users need 18 cores before the restart, besides the load generator. The restart adds 8 to 12 for two seconds, and the queue that forms then sets the p99.
Applying and flushing merges on three replicas is 60% of the receivers' cost. Reading the dirty list is 60% of the senders', of which a sixth probes one filter for each sublevel of the index.

## Real sizes on a capped link

The question for separate machines is whether forwarding through idle nodes keeps every node's share of the link full until the end, and whether corrections and the stale window keep their targets there.

On one machine, with 2 x 4 nodes and a simulated cap of 10 MB/s for each, 959 MB drained in 26.7 s, which is 1.11 times their transfer time. Every node sent 9.5 to 10 MB/s in nearly every second from the third to the last.
The excess is 1.3 s for the start, and 3% of bytes that users superseded after their transfer. With one cap of 24 MB/s for three nodes, and 200,000 further corrections, it was 1.17 times; the corrections took 4.7 s. Both runs missed latency gates.

**On 2 x 5 separate machines,** one run of `--backlog 40000 --rate 400 --real-sizes --metadata-backlog 625000`, 40 ms apart, with 10 MB/s for each node. One sender lost 39% of its time to its host.

| | Result | Target |
|---|---|---|
| Drain of 2,425 MB | 74.4 s, 1.53 times their transfer time | 1.1 times |
| Deletes and ACL changes | 6.5 s; half of them after 3.3 s | 5 s |
| Stale window | 1.03 s. The slow sender served after 0.9 s | 1 s |
| Write p99 without pulls, before and during; pulled p99 | 25, 45 ms; 243 ms | 31 ms; 89 ms |
| Violations; failed requests | 0; 0 | |

Only 1.5% of the bodies' bytes were sent in vain, so the link was idle. All of this remains open:

| Seconds | Bodies (MB/s of 50) | Lost | Cause |
|---|---|---|---|
| 0 to 6 | 2 | 6 s | Only the last pass defers entries, so no body moves during the corrections |
| 6 to 26 | 25 to 36 | 8 s | The primary's catch-up fills the other direction, which probably shrinks the windows, since they follow whole round trips. Two shards also changed leaders twice |
| 26 to 74 | about 37 | 12 s | Probably the same: the primary's nodes still send 6 to 10 MB/s. The slow sender leads nothing, but forwards: a goroutine profile shows 36 such requests |

Each direction's window aims at a queue of half the base round trip, so two busy directions share one budget. The next design to try measures the delay of each direction by itself. The simulated cap on one machine did not show this.

## Urgent corrections on a slow leader

In a later run on 2 x 40 machines, write p99 rose from 130 to 967 ms in the first seconds. The slowest leaders were four that lost 40 to 60% of their time to their hosts.
Their mean apply stage rose from about 3 ms to as much as 375, while the median node's stayed at 3. Their governors reached 14 to 32, yet each received 12,000 to 41,000 offers in about 1.5 s.
Urgent corrections bypassed the shard's limits as well as the governor, and the sender's rate assumes a normal processor. The metrics do not separate the classes, so this cause is inferred.

Urgent commands now share the elastic half of the applier while the node has users. In virtual time, with 64 senders of commands that take 8 ms, a write's mean latency falls from 502 to 10 ms
(`TestUrgentCommandsDoNotSaturateASlowApplier`). Such a leader's corrections can take twice as long. It has not been measured on separate machines.

## A returning voter can depose the control leader

In the same run the control leader lost its term to a [start term](start-terms.md), 1.5 s after the restart. Voters that restart together form a bare quorum with one running peer.
If no further reply arrives within 0.5 s, they are confirmed without evidence of a leader. That repeats in virtual time. The logs do not name the voter, but one started late and took a second to reach the control group.

Waiting up to 3 s while a peer follows a leader cured that test, and failed `TestControlVoterRestartsWhileTwoAreAbsent` and `TestJointConfigurationSurvivesARestartAndTheLossOfBothMovingVoters`: a restarted voter stayed unconfirmed.
The peer's report is probably stale by the end of the wait, and the confirmation needs it. Omitting the start term would weaken a rule of safety. So the election [remains](bug-open10-05.md); it took a second.
