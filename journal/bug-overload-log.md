# overload-log: The log grows while uploads outrun packing

- Class: HANG
- State: open
- Found by: a benchmark on separate machines
- Test: `TestUploadsBeyondTheRateOfPackingGetSlowDown` (internal/tools/simulation)
- Cost: none
- Known issue: If uploads of up to 1 MiB arrive faster than the pack disks take them, no `SlowDown` limits them. The log grows until its disk reaches the reserve, and uploads are then refused as on a full disk.

In the test, all 480 uploads were accepted while 162 were packed. In the second run of [record-23](bug-record-23.md), where log and packs shared one capped disk, pack writes timed out and the log grew to 265 MiB in 90 s.

Admission follows the rate of the log alone. A fix would admit uploads at the rate of packing once that is overdue. It must tell slow packing from failed packing, or a fault of the pack disks
would stop the small uploads that now continue through it. No attempt was made.
