# operator-06: A node with a new data directory formats the mount point of a retired disk

- Class: PROMISE
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestWipedNodeWaitsForItsLateMount` (test/simulation)
- Cost: a new node formats a directory that is no mount point only once the control group has answered

The node decided that a directory was new from its initial configuration, which lists no disks. It now waits for the control group, unless a file system is mounted there.

On real processes the mount point stays empty. The run listed it as `missing`, not as `retired`, and status reported a failed pack disk.
