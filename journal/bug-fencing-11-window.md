# fencing-11-window: A rollback loses writes if the other two replicas failed within seconds of each other

- Class: LOSS
- State: fixed
- Found by: a review of the fix for fencing-11
- Test: `TestRollbackWithoutWatermarkWaitsForTheAbsentReplica`, `TestRollbackToAGracefulStopWaitsForTheOtherHolder` (internal/multiraft), `TestRollbackDirectlyAfterTheFailureOfAPeerLosesNoWrite` (test/simulation)
- Cost: a write waits for the slowest of three syncs. When a follower fails or stalls, its shards' writes wait once for 0.1 to 0.2 s and a round trip to the control voters, or 0.3 s more if those do not answer. A shard that restarts with two replicas waits for the third if one of the two was excluded, which now takes 0.1 s of missed writes instead of seconds, and applies to a slow node under load. With a slow disk and 30 writes/s, a return one node short left 5 or 6 of 6 shards without a leader in 5 of 5 rounds (before: 0 of 5). If the slow node kept running while the other two crashed and one restarted, the store failed over and unshipped objects were out of reach in 3 of 3 runs (before: 0 of 3). The median write of `bench failback` takes 6.8 to 8.0 ms, against 5.3 to 6.1 ms in 0cf10cc

The fix for [fencing-11](bug-fencing-11.md) records an absence through the watermarks, which takes up to about three seconds. If the other two replicas failed within that time and one was rolled back, it and the
absent one formed a quorum without the writes of those seconds. So did a replica that was rolled back to its graceful stop [directly after its restart](bug-fix2-03.md).

No rule at the start can separate that from a power loss with no further write, from which a cluster must return one node short. Only the write path can. A leader now commits a command once all three replicas
have it, or once it has [excluded](../docs/replicas.md#excluded-replicas) the missing one, and a bare quorum needs a peer that is not excluded.

A first attempt committed each exclusion in the control group before it took effect. It was not kept, because it blocked users after faults that the store survived. The second differs in these points:

| First attempt | Now |
|---|---|
| While one cluster was down, one stalled disk of a control voter failed every write | The voters acknowledge an exclusion from memory, and commit it afterwards. The longest write took 0.2 s |
| A silent control leader held writes for 1.3 to 1.9 s | No leader is needed, and a shard's new leader excludes its silent predecessor at once |
| Without the control group, a shard that elected a leader refused reads | The wait ends after 0.3 s |
| A cluster with a slow node could not return one node short, even when idle | A slow replica is included again once it has every command. A replica without a mark counts as included |

On real processes, 40 rounds of rollbacks amid random faults lost none of 13,755 acknowledged objects. An exclusion that reaches no control voter remains: see [fencing-11-unrecorded](bug-fencing-11-unrecorded.md).

An independent test measured the cost on real processes, before the grace period of [fix22-01](bug-fix22-01.md). Latencies are those of writes, in ms.

| Case | With exclusions | Before |
|---|---|---|
| Rounds with leaderless shards, one node short after a simultaneous power loss under load | 0 of 24 | 0 of 24 |
| The same, saturated with 900 kB objects | 1 of 11 | 0 of 11 |
| The same with small objects, nodes 0.15 s apart, and the last stays down | 4 of 4 | 0 of 4 |
| 0.3 s apart, and 0.6 s apart | 4 of 4, 4 of 4 | 2 of 4, 3 of 4 |
| No fault, about 225 writes/s: p50, p99 | 6, 26 | 5, 22 |
| Range of p50 in ten saturated rounds | 27 to 65 | 27 to 55 |
| One slow disk, 5 writes/s, link delay 80 ms: p50, p99 | 6, 28 | 5, 24 |
| The same without the witness | 85, 351 | 3, 334 |
| One slow network, 5 writes/s, link delay 80 ms, no witness: p50, p99 | 33, 44 | 4, 11 |
| The same at about 260 writes/s | 4, 35 | 4, 14 |
| Two slow disks in one cluster: p90, p99, writes/s | 217, 484, 68 | 13, 389, 100 |

Three alternating runs of `bench failback` on 2 x 20 nodes had no failed request. The baseline's write p50 was 8.0, 6.8 and 7.3 ms, against 6.1, 6.0 and 5.3 ms in 0cf10cc.
Its p99 was 15.8, 13.8 and 13.9 ms, against 12.0, 11.5 and 10.0 ms. That comparison includes every other change since 0cf10cc.

`TestReplicaThatKnowsItsLastEntryRecoversWithABareQuorum`, `TestFollowerCatchesUpPastBodyWithoutIntactCopy` and `TestReturningReplicaKeepsAndReportsTheWritesThatItsGroupLost` require a leader from
a bare quorum whose peer has missed writes. They now run with the control voters unreachable for exclusions, and are otherwise unchanged.

`bench steady --duration 10s --hot-keys 100000 --rate 30000` on a contended host gave a write p99 of 57, 104 and 103 ms at c6bbb206, against 1,352, 40 and 46 ms for 0cf10cc, alternating. No request failed.
That build has every other fix too, so the difference was not isolated.
