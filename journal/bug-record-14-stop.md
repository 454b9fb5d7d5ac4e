# record-14-stop: a node stops when its disk has no space for a new control configuration

- Class: CRASH
- State: open
- Found by: an attempt to reproduce record-14
- Test: `TestNodeWithoutSpaceForItsConfigurationKeepsRunning` (internal/tools/simulation)
- Cost: none
- Known issue: If another program keeps a node's data disk completely full while the control configuration changes, the node exits after 20 s. It loses nothing, and works again when it is restarted with free space.

The three nodes of `a` shared a tmpfs of 512 MiB, in which another program took all free space every second, including the released ballast. In 2 of 2 rounds all three exited with
"persist the control configuration: no space left on device", so `a` served no reads. `user create` exited with 1 in both rounds: see [record-14-leader](bug-record-14-leader.md).
With free space and a restart, the cluster was healthy within a second, all 501 objects were intact, and `verify` agreed.

A node stores a configuration before it uses it, in a new file. No fix was attempted. Waiting without a limit would not keep reads available, because a node refuses them once its configuration is a minute old.
A fix needs space that is allocated in advance for the configuration and the catalog. The configuration would then be overwritten in place instead of renamed, and a growing catalog would still exhaust that space.
