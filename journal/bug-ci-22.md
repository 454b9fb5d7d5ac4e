# ci-22: the control group has no leader if the primary fails just as the other cluster returns one node short

- Class: HANG
- State: open
- Found by: `.ci/run search`
- Test: `TestSeededPowerLossAndReturnOneNodeShort` (test/simulation), with the seed below. No test expects the failure yet
- Cost: none
- Known issue: If a cluster returns without one of its control voters, and the other cluster starts to fail within about 0.1 s of that, the control group can stay without a leader. No automatic failover follows, and `shard resume` fails. Start the missing node or the other cluster.

Seed 1799584886 failed on the ordinary runtime, and with 2 of 24 schedules. At commit fd89e2ff:

```
go test -exec 'go tool replay -schedule 20' ./test/simulation -run TestSeededPowerLossAndReturnOneNodeShort -first-seed 1799584886 -seed-count 1
```

Node a0 stays down. a1 and a2 start, and the control leader b0 crashes 50 ms after a2's start. The other nodes of b follow within 0.6 s.
a1, a2 and the witness have five of the nine votes, but no leader is elected for a minute. With schedule 22, `shard resume` fails with "the control group has no reachable leader".

**Cause.** Not established. Probably a2 had not been confirmed when b failed, and so does not vote, which leaves four votes. That would be the [two-fault limit](../docs/replicas.md#the-two-fault-limit).
The runs end before the history check,
and do not try the remedy above.
