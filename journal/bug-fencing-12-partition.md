# fencing-12-partition: A rolled-back control voter and two partitioned ones drop committed control state

- Class: LOSS
- State: fixed
- Found by: a review of the fix for fencing-12
- Test: `TestControlRollbackBesidePartitionedVotersLosesNothing` (internal/multiraft)
- Cost: a control voter that stops together with a whole cluster, for over a second, waits for that cluster or for `failover --force`. So does one on an old disk during a cluster's outage. One small message per voter and tick, from cluster version 3

The fix for [fencing-12](bug-fencing-12.md) trusted a peer that had kept running, but a partitioned peer has missed commits too. In the test, the new leader served 1 of 11 acknowledged items.
It was not run on real processes.

The leader now tells the voters which of them are absent, and a peer repeats its last such report in its probe reply. A bare quorum confirms a voter only if the peer has just followed a
leader, or if its last leader had no quorum without the peers that replied. A voter can still restart during a cluster's outage. Reports that follow an interruption do not count as recent for a second,
because a healed link delivers the queued ones.

A longer sequence remains: see [fencing-12-return](bug-fencing-12-return.md).
