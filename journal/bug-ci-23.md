# ci-23: a rebuild finds no control leader after the witness was cut off and restarted just as the standby was lost

- Class: HANG
- State: open
- Found by: `.ci/run search`
- Test: `TestSeededProcedures` (test/simulation), with the seed below. No test expects the failure yet
- Cost: none
- Known issue: If a cluster is destroyed, the witness is cut off at the same moment, and the witness and a control voter of the other cluster restart before the cut ends, the control group stays without a leader and `rebuild` fails. The manual's remedy for such a wait is a forced failover.

Seed 1799584900 failed on the ordinary runtime, and with all of 24 schedules. At commit fd89e2ff:

```
go test -exec 'go tool replay' ./test/simulation -run 'TestSeededProcedures$/^seed=1799584900$' -first-seed 1799584874 -seed-count 200
```

Cluster b is destroyed, and the witness is cut off 7 ms later. After 3 s, a1 and the witness restart. The cut heals, but `rebuild` fails for the remaining minute with "the control group has no reachable leader".

**Cause.** Not established. It matches the [two-fault limit](../docs/replicas.md#the-two-fault-limit): a control voter that stops together with a whole cluster waits for a voter of that cluster.
In that case the test lacks the forced failover that the manual prescribes. The run ends before the history check, and that remedy was not tried.
