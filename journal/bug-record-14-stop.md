# record-14-stop: a node stops when its disk has no space for a new control configuration

- Class: CRASH
- State: fixed
- Found by: an attempt to reproduce record-14
- Test: `TestNodeWithoutSpaceForItsConfigurationKeepsRunning` (test/simulation)
- Cost: none. Such a node still counts as down after 20 s, and `status` reports only that it is unreachable

The three nodes of `a` shared a tmpfs of 512 MiB, in which another program took all free space every second, including the released ballast. In 2 of 2 rounds all three exited with
"persist the control configuration: no space left on device". `user create` exited with 1 in both rounds: see [record-14-leader](bug-record-14-leader.md).

A node stores a configuration before it uses it, and took 20 s without space for a fatal error.

The write now waits for space until the node is stopped. After 20 s the node closes and refuses all peer connections, as with a [blocked disk](bug-admin3-04.md), so the handling of a node that is down applies.
It accepts them again once it has stored the configuration, or the record of a forced failover.

A first fix kept the node connected with its old configuration, marked it slow and hid its shard reports. Everything else that the exit had triggered no longer happened:
see [fix12-01](bug-fix12-01.md), [fix12-02](bug-fix12-02.md), [fix12-03](bug-fix12-03.md) and [fix12-05](bug-fix12-05.md).
