# fencing-11-window: A rollback loses writes if the other two replicas failed within seconds of each other

- Class: LOSS
- State: fixed
- Found by: a review of the fix for fencing-11
- Test: `TestRollbackWithoutWatermarkWaitsForTheAbsentReplica`, `TestRollbackToAGracefulStopWaitsForTheOtherHolder` (internal/multiraft), `TestRollbackDirectlyAfterTheFailureOfAPeerLosesNoWrite` (internal/tools/simulation)
- Cost: a write waits for the slowest of three syncs. When a follower fails or stalls, its shards' writes wait once for 0.1 to 0.2 s and a round trip to the control voters, or 0.3 s more if those do not answer. A shard that restarts with two replicas waits for the third if one of the two was excluded, which now takes 0.1 s of missed writes instead of seconds, and applies to a slow node under load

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

`TestReplicaThatKnowsItsLastEntryRecoversWithABareQuorum`, `TestFollowerCatchesUpPastBodyWithoutIntactCopy` and `TestReturningReplicaKeepsAndReportsTheWritesThatItsGroupLost` require a leader from
a bare quorum whose peer has missed writes. They now run with the control voters unreachable for exclusions, and are otherwise unchanged.
