# 21.2: `node remove` abandons intact fragments

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestNodeRemovalWaitsForLateMounts` (test/simulation)
- Cost: `node remove` and `disk retire` fail after 30 s without progress if fragments can be neither moved nor rebuilt; giving them up needs `--write-off`

With pack disks mounted 5 s late during a removal, the command exited with 0 and half of the unshipped objects were unreadable.

"Out of service" decided both when to rebuild a fragment and when to give it up. An evacuation now ends only when no pack table refers to the disk, or on `--write-off`.
A longer timeout was rejected, because it is no evidence either.

The case passes on real processes: all 3 expectations hold.
