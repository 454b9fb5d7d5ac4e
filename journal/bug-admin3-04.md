# admin3-04: a node whose data disk blocks counts as a full copy, and is neither repaired nor replaced

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestNodesWithBlockedDataDisksAreDownUntilTheDisksRespond` (test/simulation), `TestDiskMonitorSuspendsOnlyWhileTheDiskIsBlocked` (internal/node)
- Cost: a one-byte write and a sync every 5 s on an idle node. If the data disks of all nodes block, reads stop after a minute too, and `status` gets no answer

With `fsfreeze` on one node's data disk, `status` reported three copies and 7 healthy nodes, no repair began, and `node replace` still waited after 75 s. A blocked witness showed no problem.

The node kept renewing its lease and answering `status`, neither of which needs the disk. It could not store the configuration that marked it as leaving, so its pack disk never sealed. Only pack disks had a timeout.

A node now probes its data disk while its log is idle. Once a probe or a sync of the log has made no progress for a minute, it closes and refuses all peer connections, so the handling of a node that is down applies.
It does not exit, and accepts connections again when the disk responds. A completed operation is progress even if it fails, so a slow or full disk does not count. The minute is counted in checks, so a pause of the process does not either.

On real processes, `node replace` ended 70 s after the freeze, `status` reported `NodeDown` for a node and a witness, and with four nodes the shards were repaired.
A pause of 75 s closed no connection. After all seven nodes had been frozen for 95 s, they were healthy within 2 s, and `verify` agreed.
