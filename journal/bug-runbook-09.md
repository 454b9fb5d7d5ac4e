# runbook-09: a pack disk that is swapped for an older copy counts as full strength

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's procedures
- Test: `TestReplacedFilesInvalidateTheInventory` (internal/pack/disk), `TestFullStrengthWaitsForTheInventoryOfAnOlderDiskCopy` (test/simulation)
- Cost: three `stat` calls per disk and second, one per new fragment, and an inventory for each `disk add`

An operator moved three disks by copying them, and waited for `is_at_full_strength` after each swap. The flag never became false, and 10 of 15 unshipped objects were lost.

**Cause.** The monitor recognized a disk by the ID in `disk.json`, which a copy has too. The result of the old disk's inventory stayed valid, even after `disk add`.
An inventory in progress also survived a failure of the disk, so it could count the shards that it had listed on the previous files.

**Fix.** An inventory is valid only for the files that it listed. Each of these invalidates it, and one in progress:

| Event | Covers |
|---|---|
| The device or inode of `LOCK` or `fragments` changes. The disk is attached again | A mount over the path, a symbolic link, a rename |
| The latest fragment that was written and not deleted is absent | A restore in place, and a rollback that keeps the inodes |
| `disk add` | Any other change that the operator knows of |

A fragment that was written before the swap can be committed after the new inventory. The task that follows new fragments therefore also reports those that are absent.

**Limits.** Without `disk add`, the flag can be a second late. Older files that are deleted in place while the latest stays are found by the periodic inventory, as before.
An inventory lists names, so a truncated file is found by a read or the scrub.

**Independent test.** Three other swaps without `disk add` (files deleted in place, a replaced `fragments` directory, a symbolic link during a pause) were repaired before full strength was reported, and no object was lost.
