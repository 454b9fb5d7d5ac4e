# storage-K15: retained copies can fill the standby and stall replication

- Class: HANG
- State: limit of full disks, which is reported in advance
- Found by: an independent test of storage
- Test: `TestSupersededCopiesAreReportedBeforeTheyFillTheDisks`, `TestDisksFullOfSupersededCopiesLoseNothingAndNameTheRemedy`, `TestHeldCopiesLeaveRoomForLiveObjects` (test/simulation)
- Cost: none
- Known issue: Superseded uploads never expire early. If they fill the old primary's disks, new objects do not ship to it until you add space or shorten `settings --retention`. `CopiesFillDisks` warns first.

A cluster with disks of 256 MiB had 120 MiB of unshipped objects, which the new primary overwrote. After the drain, some of the new contents did not ship until the retention was shortened.

**Cause.** The cluster has promised to keep both the superseded and the new contents, and their sum exceeds its disks. Ending the retention early would delete
the only copy of acknowledged writes without the operator's consent, while the stall loses nothing.

**Fix.** `CopiesFillDisks` is raised once a cluster with superseded copies is within its disks' headroom, before any body is refused, and names both remedies.
[Held copies](held-copies.md), which can be far more, are evicted instead.

**What remains.** If the operator neither adds space nor shortens the retention, replication to that cluster waits, as for any full disk.
Storing superseded copies in the other cluster would help if that has room. It needs a new protocol, and was not attempted.
