# ci-23: a rebuild finds no control leader after the witness was cut off and restarted just as the standby was lost

- Class: HANG
- State: open
- Found by: `.ci/run search`
- Test: `TestControlLeaderIsElectedIfTheWitnessRestartsInAPartitionThatBeganWithTheLossOfACluster` (test/simulation)
- Cost: none
- Known issue: If a cluster is destroyed, the witness is cut off at the same moment, and the witness restarts before the cut ends, the control group stays without a leader and `rebuild` fails. Run the forced failover that `status` names, and then `rebuild`.

Seed 1799584900 of `TestSeededProcedures` failed on the ordinary runtime, and with all of 24 schedules. At commit fd89e2ff:

```
go test -exec 'go tool replay' ./test/simulation -run 'TestSeededProcedures$/^seed=1799584900$' -first-seed 1799584874 -seed-count 200
```

Cluster b is destroyed, and the witness is cut off 7 ms later. After 3 s, a1 and the witness restart. The cut heals, but `rebuild` fails for the remaining minute with "the control group has no reachable leader".

**Cause.** The [two-fault limit](../docs/replicas.md#the-two-fault-limit), with a witness that is cut off instead of stopped. In the replay's log the leader a0 steps down 1 s after the loss, and no leader follows.
`status` then counts six of nine votes, and names the forced failover. The rest is inferred from `hasControlEvidence`, because no log line shows a confirmation:
a0 loses its quorum before it reports cluster b as absent, so b and the witness could have committed without cluster a, and a's replies cannot confirm the restarted witness.

The test reproduces the wait without a restart of a1. It then forces a failover to a and rebuilds b, and the history check finds no lost write.
`TestSeededProcedures` forces a failover only if the witness crashed within 1 s of the cluster, so this seed still fails.
