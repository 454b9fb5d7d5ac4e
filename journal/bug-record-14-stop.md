# record-14-stop: a node stops when its disk has no space for a new control configuration

- Class: CRASH
- State: fixed
- Found by: an attempt to reproduce record-14
- Test: `TestNodeWithoutSpaceForItsConfigurationKeepsRunning` (internal/tools/simulation)
- Cost: none. Such a node still refuses reads once its configuration is a minute old

The three nodes of `a` shared a tmpfs of 512 MiB, in which another program took all free space every second, including the released ballast. In 2 of 2 rounds all three exited with
"persist the control configuration: no space left on device". `user create` exited with 1 in both rounds: see [record-14-leader](bug-record-14-leader.md).

A node stores a configuration before it uses it, and took 20 s without space for a fatal error.

After those 20 s the adoption now fails at once, and each renewal repeats it. The same holds for the record of a forced failover, which the node stores before it merges its state.
The exit had also moved the node's work elsewhere. So a node without space is now marked slow, which moves its leaderships, and stops reporting the shards that it still leads, which permits an automatic failover.

On real processes, with one or all three disks of `a` kept full for about a minute, no node exited and every `user create` succeeded. With three, `b` became the primary. With free space the nodes resumed, and `verify` agreed.
