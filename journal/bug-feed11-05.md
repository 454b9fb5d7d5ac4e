# feed11-05: a restarted primary never gives the standby its delivery positions

- Class: PROMISE
- State: fixed
- Found by: an independent test of the feed's fixes
- Test: `TestRestartedPrimaryRecordsItsDeliveryPositionsInTheStandby` (test/scenario)
- Cost: a new leader logs two records, 128 to a command, for each subscription whose feed has had an entry

The primary restarted while the standby was down. A switchover 80 s after the clusters agreed repeated all 300 notifications of the outage. No event was lost. It was a regression of [limits-04](bug-limits-04.md).

**Cause.** Only the leader's memory said that the peer lacked a position, and a new leader recorded none until the next event.

**Fix.** A new leader treats a stored position like one that has just advanced.

**Independent test.** After three restarts of the primary, two of them with a dead target, a switchover repeated none of 200 events, and none was lost.
