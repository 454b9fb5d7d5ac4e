# Interrupting every operator procedure

## Problem

Several recovery procedures trusted a table or a timeout instead of the disks. The seeded tests ran few procedures, never with late mounts, and believed the status.

## Method

`TestSeededProcedures` and the chaos fault `interrupt-procedure` repeat each command through other faults. They then destroy what the command or the status called dispensable, and read every body.

| Fault | Found by | Fix |
|---|---|---|
| A removal waited ten minutes for the reservation of an abandoned fragment | 1 of the first 8 seeds stalled; a scripted test showed this cause | The evacuation aborts it after 10 s, as `compact` does |
| After a forced failover, an edit of a deleted key succeeded once its tombstone was collected | 3 of 188 seeds | The edit assumes the tombstone before it decides |
| A write in flight recreated the directory of a lost disk, which `disk add` then refused | 1 of 68 seeds | A disk creates no parent directory |
| A node that was not yet a member formatted its mount point again, and the late mount hid its fragments | 1 of 49 later seeds | A marker in the data directory |
| `disk add` refused the directory of a retired disk | 5 of 30 chaos runs | It looks in the control group's list |
| `shard restore` skipped a shard of empty disks that had elected a leader while isolated | 1 of 120 later seeds | Such a leader makes the command refuse |
| A restore preferred such disks to a current one, for their higher term | Reading | It compares their baseline |
| A restore started from nothing if the survivor had just stopped | Reading | It refuses, and names the node |
| An upload committed to disks that were retired while out of service | Reading | See below |
| A lost pack's fragment without a target blocked a removal silently | Reading | It counts as blocking |
| A restore forgot a re-encoding | Reading | The size of a file gives k, and parity cells do not depend on m |
| A salvaged entry with a damaged body committed | Reading | The salvage stops before it, unless a watermark or a quorum has it |

The random search found none of those that reading found. Each has a scripted test.

The first check of full strength could hardly fail: a status that always claimed it passed 6 of 6 seeds, because every repair had ended during the faults.
Repeating the check at the end of the repair that it causes catches that defect in 6 of 6.
The search is still weak on removals: an evacuation that gives up unrecoverable fragments passed 10 of 10 seeds that begin with one.

## Commits in flight to a disk that is out of service

| Option | Verdict |
|---|---|
| Wait for the longest commit | It trusts a timeout, which a paused gateway outlasts |
| Wait until the present reservations end | Up to ten minutes for every removal of a dead node |
| Always abort the reservations | An upload that holds one can get 503, in the common case of one dead node, where no pack is at risk |
| Abort them if the evacuation spans several nodes | Chosen. Every pack survives the loss of one failure domain |
