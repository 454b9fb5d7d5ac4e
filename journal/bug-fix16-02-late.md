# fix16-02-late: the upload limit starts too late for a small log disk

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for fix16-02
- Test: `TestUploadLimitStartsBeforeASmallLogDiskIsFull` (test/simulation)
- Cost: see [limits-08](bug-limits-08.md)

This is the remainder of [fix16-02](bug-fix16-02.md). In three of four later runs of its case with 400 MiB, the disk was full after about 95 s, and about two thirds of the uploads then got 507 until the run ended, at 170 to 217 s.
The fourth had no 507, and neither had one run with 700 MiB, whose logs levelled off at about 460 MiB.

The limit starts late on any replica: a round must be overdue, two more packs must complete, and a burst is then admitted. These runs had a pack age of 10 s, so a round was overdue after 30 s. At the default it is after three minutes, which was not measured.

An attempt measured the rate without waiting for an overdue round. Two runs of 155 s had no 507, but the follower's log reached 321 and 328 MiB, where 507 begins at about 340 MiB.
It was not kept, because it also limits bursts in a round that ends in time, which `TestUploadLimiterRefusesNothingWithoutSustainedOverload` forbade.

**Fix.** The limiter is gone. The [size of the log and the free space](space-admission.md) decide, so no rate has to be measured first.

**Independent test.** The original case was not repeated; on five nodes with disks of 150 MiB, 36 of 1,149 plain uploads got `SlowDown` and none 507.
