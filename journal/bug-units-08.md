# units-08: a self-copy is public on the standby before an earlier key edit arrives

- Class: SECURITY
- State: fixed
- Found by: the search of short histories, with the row limit set to 1
- Test: `TestReplay` (test/keysearch)
- Cost: none

A key edit replaced a public ACL by another grant, and over 32 versions drained in above the version that it had found. A self-copy then restated the new grant.
On the standby the key edit waited for lower versions. The copy merged, and inherited the public ACL of its source until then.

The edit had no reason to wait, because a version at or above the floor preceded it. Such an edit now merges with the first part of the unit.
This was shown in the key search, also at the real limit, and not on real processes.
