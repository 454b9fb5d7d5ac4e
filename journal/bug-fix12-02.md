# fix12-02: a second node without space disables automatic failover, or causes one

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for record-14-stop
- Test: `TestNodeWithoutSpaceForItsConfigurationCountsAsDown/automatic_failover` (test/simulation)
- Cost: none

With 2 x 6 nodes, two standby nodes of one rack had no space for the configuration. When `a` was killed, no failover happened within 45 s. The same state on the primary caused a failover from a cluster that accepted every upload.

The first fix for [record-14-stop](bug-record-14-stop.md) kept a node without space connected. Only its mark as a slow node moved its leaderships, and a cluster of six has at most one such mark. The second node kept its shards and stopped reporting them.

After 20 s without space, the node now refuses peer connections until it has stored the configuration, so it counts as down. On real processes, `b` was promoted 10 s after the kill.
