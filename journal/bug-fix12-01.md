# fix12-01: one node without space makes `failover --force` hang

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for record-14-stop
- Test: `TestNodeWithoutSpaceForItsConfigurationCountsAsDown/forced_failover` (test/simulation)
- Cost: none

Another program filled the data disk of `b1`, and a setting changed. After `a` and the witness had failed, `failover --to b --force` had not returned after 50 s, and nothing accepted writes.

The first fix for [record-14-stop](bug-record-14-stop.md) kept a node without space connected. The command chose it as a voter because it answered, and the new control group needs every initial voter for its first start.

After 20 s without space, the node now refuses peer connections until it has stored the configuration, so it counts as down. On real processes, the command exited with 0, and 24 of 24 uploads got 200.

For a node that has not yet failed to store a configuration, see [fix16-04](bug-fix16-04.md).
