# admin3-06: a wiped node of a full cluster could not copy its shards back

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestImportIntoAnEmptyTableMayUseAsMuchSpaceAsUploads` (internal/storage/rowstore)
- Cost: a copy to a disk that is too small stops up to half a reserve later

After uploads had filled the log disks, a node on an empty disk of the same size logged "the disk is full", and its shards lacked a copy until objects were deleted. `shard restore` could wait for the same reason.

Uploads may use the upper half of the reserve, but a snapshot for an empty replica stopped at the reserve. It now stops where uploads do. On real processes, the wiped node recovered in 3 s.
