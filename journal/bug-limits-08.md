# limits-08: a burst of uploads destroys the held copies of a nearly empty store

- Class: LOSS
- State: fixed
- Found by: an independent test of limits
- Test: `TestBurstOfOverwritesGetsNo507AndEvictsNoHeldCopy`, `TestLowSpaceKeepsHeldCopiesThatCannotRelieveIt` (test/simulation)
- Cost: uploads wait near a full disk. An eviction starts only after 15 s of a full disk, during which uploads get `SlowDown`. Nothing is throttled with ample space

128 clients overwrote 100 keys on disks that were 2% full of live data. Up to 56% of the uploads got 507, and `drain undo` then lacked 16 of 200 photos.

**Cause.** Nothing slowed uploads before garbage reached the reserve, and the evictor took any refusal for a full cluster. It also evicted when that could free nothing (K-1).

**Fix.** [Garbage throttles uploads](space-admission.md). An eviction needs full disks, no garbage, and enough held bytes to cover the deficit. The eviction from nearly full disks is gone.

On a saturated machine the original script passed without the fix too. These variants of it, one run each, did not:

| Variant | Before | After |
|---|---|---|
| Disks of 150 MiB | 55,775 of 72,189 uploads got 507, and 77 of 200 photos were lost | All 14,255 uploads succeeded, and no photo was lost |
| 16 clients overwrite 10 videos of 4 MiB | 8,214 of 8,605 got 507, and 84 photos were lost | 43 of 756 got `SlowDown`, none 507, and no photo was lost |

**What failed.** With large bodies, a 507 still came between the deletion of the last dropped pack and the next measurement of its disks. Freeing now stays urgent for 3 s after the last report of garbage.

Five tests evicted copies of a few bytes from disks that lacked 100 MiB or more, or while uploads still fitted. They now use a shortage that the copies can end, and the test above asserts that the old conditions evict nothing.

**Independent test.** Aborted and oversized uploads to the primary, and the replaced videos of limits-07, cost no held copy, but an object that cannot fit on the standby evicts all of its copies: see [space11-02](bug-space11-02.md).

**A changed test.** The full-disk tests of test/storage fill a cluster until each client gets 507, and failed on any other error. One run got the new `SlowDown` first. They now repeat a write that gets
exactly that refusal, for at most the test timeout, and must still end in 507.
A review found that as strict for uploads, but it also repeated the deletes that free space, so the test now fails if one of those is throttled.
