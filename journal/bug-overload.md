# overload: Beyond its sustainable load, a cluster times out and its queues grow

- Class: HANG
- State: fixed
- Found by: a benchmark on separate machines
- Test: `TestUploadsBeyondTheRateOfTheDisksGetSlowDown` (test/simulation)
- Cost: that of [record-23](bug-record-23.md)

The timeouts, the stalled replication and the uploads that piled up in memory have the cause and the fix of [record-23](bug-record-23.md), which has the measurements.
The growth of the log remains: see [overload-log](bug-overload-log.md). The backlog for a slower standby grows by design, because a standby must never block users.
