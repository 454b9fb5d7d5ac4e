# fix12-03: one node on a disk that another program fills refuses uploads without end

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for record-14-stop
- Test: `TestNodeWithoutSpaceForItsConfigurationCountsAsDown/upload` (test/simulation)
- Cost: none. Uploads still get 507 until the node counts as down

Another program filled the data disk of `a1`, and a setting changed. Every upload got 507 for as long as the disk was full, although two replicas had space.

The first fix for [record-14-stop](bug-record-14-stop.md) kept a node without space connected. It kept sending heartbeats, so the leaders kept counting its shortage.

After 20 s without space, the node now refuses peer connections until it has stored the configuration, so it counts as down. On real processes, 48 of 48 uploads got 200 once the node counted as down.
