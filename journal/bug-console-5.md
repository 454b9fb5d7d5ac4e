# console-5: for an isolated primary, the console says that nothing is unshipped

- Class: WRONG
- State: fixed
- Found by: an independent test of the console
- Test: `TestEmptyLastReportOfAPrimarySaysThatLaterWritesAreUnknown` (internal/admin)
- Cost: none

An isolated primary acknowledged 23 more writes before its leases ended, and the page said "Unshipped on a, as last reported: nothing".

**Cause.** The text did not say that a cluster can accept writes after its last report.

**Fix.** If the cluster has an active or undrained epoch, the console, `status` and `failover` add that its later writes are unknown.
