# fencing-12-partition: A rolled-back control voter and two partitioned ones drop committed control state

- Class: LOSS
- State: open
- Found by: a review of the fix for fencing-12
- Test: `TestControlRollbackBesidePartitionedVotersLosesNothing` (internal/multiraft)
- Cost: none
- Known issue: If the witness or another control voter is restored from a snapshot while the primary is down, and the standby was running but cut off before, changes to buckets, policies and keys since the snapshot are lost. A revoked key can then work again, and a new bucket can show another user's objects; start such a voter with an empty directory instead.

The fix for [fencing-12](bug-fencing-12.md) trusts a peer that has kept running, but a partitioned peer has missed commits too. In the test, the new leader serves 1 of 11 acknowledged items.
It was not run on real processes.

Refusing every bare quorum would close this, but any restart of a voter during the other cluster's outage would then stop all writes until `failover --force`. A narrower rule
needs each peer to report when it last followed a leader. Neither was tried, for lack of time.
