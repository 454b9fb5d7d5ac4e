# overload-log: The log grows while uploads outrun packing

- Class: HANG
- State: fixed
- Found by: a benchmark on separate machines
- Test: `TestUploadsBeyondTheRateOfPackingGetSlowDown` (test/simulation), `TestBackgroundWriteOutlastsStreamTimeoutOnlyWhileTheDiskProgresses` (internal/pack/packstore)
- Cost: while packing is overdue and the log exceeds its disk's free space, a shard admits 80% of the rate of packing. A background fragment needs a round trip per 16 MiB. The effect on peak throughput was not measured

In the test, all 480 uploads were accepted while 162 were packed. In the second run of [record-23](bug-record-23.md), where log and packs shared one capped disk, pack writes timed out and the log kept growing.

Admission followed the rate of the log alone. And the sender of a fragment gave up 30 s after its last piece, even if the disk was still writing, so packing stopped under overload.

Once a round of packing is overdue, its completed packs now set a [limit on uploads](../docs/storage.md#packing-the-log). A failed round removes it, so a fault of the pack disks stops no small upload.
The sender of a background fragment asks for the disk's progress, and times out only without any. With a receiver of 1.1.0 it behaves as before.

On real processes, 2 x 3 nodes with two shards, `set-disk-rate 4MB` and `pack_age_seconds = 10` took 32 KiB uploads from 199 clients for 390 s:

| One run each | Log and index of `a0` | Its packs at the end |
|---|---|---|
| Before | 764 MiB, still growing | 155 MiB |
| After | At most 398 MiB in samples 30 s apart, and 235 MiB at the end | 667 MiB |

Those runs precede [overload-slow-disk](bug-overload-slow-disk.md), since which the limit waits until the log exceeds its disk's free space, and a fragment far behind the others times out.
The limit does not apply to the other cluster's backlog, and a new leader measures the rate anew.
