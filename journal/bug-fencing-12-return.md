# fencing-12-return: A cluster that returns and fails again unseen lets a rolled-back control voter drop commits

- Class: LOSS
- State: open
- Found by: a review of the fix for fencing-12-partition
- Test: `TestControlRollbackAfterAnUnseenReturnLosesNothing` (internal/multiraft)
- Cost: none
- Known issue: If one cluster is down, the other is then cut off, the first returns and fails again, and the witness is then restored from a snapshot that predates that return, changes to buckets, policies and keys since the return can be lost. Start a restored witness with an empty directory instead.

The running voters last saw the first cluster absent, and the witness's disk has everything that they have. They hold exactly what they would hold if the witness had only been down during that cluster's outage.
No rule can refuse one start and accept the other. Refusing both would stop all writes until `failover --force` whenever a voter restarts in the first minutes of an outage, before the votes have moved. That was not done.
Nothing reports this loss unless the returning voters meet an append that contradicts their committed entries, as in [fencing-11-window](bug-fencing-11-window.md). It was not run on real processes.
