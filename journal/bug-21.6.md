# 21.6: `shard restore` never ends on half-full pack disks

- Class: HANG
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestRestoreFreesTheSpaceThatItNeeds` (test/simulation)
- Cost: a restore scans the shard's rows for lost bodies seven times instead of once

Orphans waited for the end of the restore, whose bodies waited for their space. They are now deleted once a second replica has joined the new incarnation.

That alone left half of the test failing: bodies were replaced in key order, so every unreadable pack kept its remaining fragments until the end. Packs are now replaced in seven groups.

On real processes, with the first change, the restore ends and all 16 sampled objects are readable.
