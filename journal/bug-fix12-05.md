# fix12-05: a node without space for its configuration cannot be replaced or removed

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for record-14-stop
- Test: `TestNodeWithoutSpaceForItsConfigurationCountsAsDown/removal` (test/simulation)
- Cost: none

Another program filled the data disk of `a1`. `node replace a1 a3` had not returned after 150 s.

The first fix for [record-14-stop](bug-record-14-stop.md) kept a node without space connected. The removal waited for it to seal its pack disk, but it could not store the configuration that marked it as leaving.

After 20 s without space, the node now refuses peer connections until it has stored the configuration, so it counts as down. On real processes, `node replace` ended within 7 s, and the node stopped as removed once it had space.
