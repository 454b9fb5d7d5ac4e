# quorum-02: a node that reaches only its own site blocks the drain

- Class: HANG
- State: fixed
- Found by: an independent test on real processes
- Test: `TestShardShipsWhileItsPreferredLeaderLacksLinks`, `TestFailuresThatAffectAllReplicasMoveNoLeader` (test/simulation)
- Cost: the probes of [link-monitor.md](link-monitor.md)

a1 reached its cluster but neither other site. Its shards acknowledged writes and shipped none, and a drain never ended.

**Cause.** Only a shard's leader ships and reports, and the choice of the leader considered only the shard's Raft peers.

**Fix.** Replicas compare their failed links, and the leadership goes to the best connected one ([design](link-monitor.md)). The shards then report again,
so a node that is silent for the repair delay is also repaired. On real processes the drain ended after 4.3 s, and a primary's backlog 2.1 s after its last upload.

**Independent test.** No write was lost under random faults, and starved cores or a flapping link between whole clusters moved no leader, but the fix caused [quorum11-01](bug-quorum11-01.md) and [quorum11-02](bug-quorum11-02.md).
