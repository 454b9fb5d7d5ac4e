# storage-01: repair filled the pack disks, and uploads got 507

- Class: PROMISE
- State: fixed
- Found by: an independent test of storage
- Test: `TestRepairLeavesATenthOfEachDiskToUploads` (internal/pack/packstore)
- Cost: the packs of a lost disk or node stay degraded if no eligible disk has more than its [headroom](bug-repair-headroom.md) free above the reserve

With one of four nodes down past the repair delay, the other disks went from 50% to `full` without any upload, and uploads got 507 until the node returned.

Repair had the same limit as uploads, and the narrower code needed twice the bytes per node.

The repair of a pack that has lost a disk now leaves a headroom on each disk above the reserve. The planner subtracts that from the disks' reports, and the receiving node checks it again,
because concurrent repairs plan from the same reports. A node of release 1.1.0 skips the new field and that second check.
Replacing a damaged fragment, completing an upload and moving fragments off a working disk are not limited.
