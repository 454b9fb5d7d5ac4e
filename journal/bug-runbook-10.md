# runbook-10: `shard restore` restores a healthy shard whose leader only the operator cannot reach

- Class: PROMISE
- State: open
- Found by: an independent test
- Test: `TestRestoreSkipsAShardWhoseLeaderOnlyTheOperatorCannotReach` (test/simulation)
- Cost: none
- Known issue: `shard restore` takes a shard for lost if the operator's host cannot reach its leader, although the shard serves. Name only the shards that `status` reports as unavailable, instead of `--all`.

The operator's host lost access to the peer port of one node of the standby. `shard restore b --all` replaced the replicas of the two shards that this node led, while the cluster answered 360 of 360 reads.

**Cause.** `clusterInventory.hasLeader` accepts only a node that answers the operator and reports itself as the leader. It ignores the followers, and `RestoreShards` does not consult `Health.UnavailableShards`.

No fix was attempted.
