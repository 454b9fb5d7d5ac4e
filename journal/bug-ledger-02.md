# ledger-02: a write that waits for both clusters is acknowledged by the fenced cluster

- Class: PROMISE
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestWriteThatWaitsForBothClustersIsAnsweredWithinItsEpoch` (test/simulation)
- Cost: such a write says `PENDING` early if its node's lease has under 250 ms left. A switchover's seal waits for it, for at most the lease

The old primary answered 200 with `x-epochstore-role: primary` 5.6 s after the new one had served.

**Cause.** The wait for the other cluster followed the last lease check, and did not end with the lease.

**Fix.** `WaitWithinLease` ends the wait 250 ms before the lease, and at once when a failover is pending, and then checks the lease again. No later epoch can be active during the wait,
so `COMPLETED` can no longer describe a superseded write. Bucket changes have a wait of another kind: see [record6-01-late](bug-record6-01-late.md).

**Independent test.** Of 9,970 writes that waited for both clusters through four switchovers and four failovers, none was acknowledged late or got 500.
