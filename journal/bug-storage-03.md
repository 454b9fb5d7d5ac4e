# storage-03: a pack disk that blocked every write stayed healthy

- Class: PROMISE
- State: fixed
- Found by: an independent test of storage
- Test: `TestDiskFailsWhileAnyOperationIsBlocked` (internal/pack/disk)
- Cost: a lock and an allocation for each file operation; not measured

A frozen ext4 file system stayed `healthy` while threads piled up on it. From 256 blocked writes on, a write that drew it failed although the node's other disk was idle.

The stall detection saw only syncs and the monitor's own check. It now also takes the oldest create, write, open, read, listing or removal in progress,
so the disk is `slow` after a second and `failed` after a minute. `Set.Allocate` leaves an overloaded disk out of the draw (`TestAllocationAvoidsAnOverloadedDisk`).
