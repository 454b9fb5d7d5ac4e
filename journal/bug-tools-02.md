# tools-02: `node remove` leaves too few nodes with a pack disk, and never ends

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestNodeRemovalKeepsThreeFailureDomainsWithAPackDisk` (test/simulation)
- Cost: none; the check applies from cluster version 3

After one of four nodes had its only disk retired, the removal of another was accepted and never ended. Only `disk retire` counted the failure domains with an active disk.
A removal now counts them too. A node that has never listed a disk counts, so that `node replace` works.

On real processes the removal is refused, and all 16 packs are at full strength.
