# 21.11: A drain stalls when two of the receiver's three pack disks have failed

- Class: HANG
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestBacklogShipsToAClusterWithOnePackDisk` (test/simulation)
- Cost: received bodies use the log's disk while packs cannot be written

On real processes, a drain of 6 MB had not ended after 60 s. It ended 11 s after one disk was replaced.

The sender decides by the size of its backlog that bodies go straight into packs, and the receiver did not fall back to its log as uploads do.
It now does so for 10 s after a pack has found too few disks.

On real processes the drain ends without a replacement.
