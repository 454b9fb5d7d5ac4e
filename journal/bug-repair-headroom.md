# repair-headroom: repair did not start on large disks with less than a tenth free

- Class: PROMISE
- State: fixed
- Found by: a run of `TestDiskLifeCycle` after the fix for storage-01
- Test: `TestHeadroomIsASmallerShareOfALargeDisk` (internal/pack/disk)
- Cost: on a disk over 100 GiB, a repair that runs out of space leaves less to uploads

On a file system of 271 GB with 18 GB free above the reserve, 13 MB of degraded packs were never repaired after a disk failed, and `TestDiskLifeCycle` (test/storage) timed out.

The fix for [storage-01](bug-storage-01.md) kept a tenth of every disk for uploads, which was 27 GB here. The headroom is now 1% of the disk, but at least 10 GiB, or a tenth of a disk under 100 GiB.
