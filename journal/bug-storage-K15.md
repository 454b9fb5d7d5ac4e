# storage-K15: retained copies can fill the standby and stall replication

- Class: HANG
- State: open
- Found by: an independent test of storage
- Test: `TestRetainedCopiesLeaveRoomForLiveObjects` (internal/tools/simulation)
- Cost: none
- Known issue: If the superseded objects of a failover fill the old primary's disks, new objects do not ship to it until you add space or shorten `settings --retention`.

A cluster with disks of 256 MiB had 120 MiB of unshipped objects, which the new primary overwrote. After the drain, some of the new contents did not ship until the retention was shortened.

The cluster has promised to keep both the superseded and the new contents, and their sum exceeds its disks. No change within the cluster can keep both promises:
ending the retention early would delete the only copy of acknowledged writes without the operator's consent, while the stall loses nothing, and `status` names its remedy.
Storing retained copies in the other cluster would help if that has room. It needs a new protocol, and was not attempted.
