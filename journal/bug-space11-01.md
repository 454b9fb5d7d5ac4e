# space11-01: deletes of missing keys or small objects fill a full standby for good

- Class: HANG
- State: fixed
- Found by: an independent test of the fix of [limits-03](bug-limits-03.md). Release 5a4f9e05 has it too
- Test: `TestFullStandbyKeepsTheEndOfItsReserveForRemovals`, `TestFullStandbyDefersDeletesOfSmallObjects` (test/simulation)
- Cost: at the level that refuses edits, such a delete costs the standby a lookup and stays in the backlog until there is room

A standby with disks of 100 MiB was full, and the primary had room. After 75,000 deletes of keys that the standby lacked, all its nodes had no byte left. The user then deleted every photo, but the standby
merged none of those deletes and kept serving the photos. After `compact` it was down. 25,000 deletes of 64-byte objects that it had also left no byte.

**Cause.** The standby merged every tombstone down to its floor. None could be collected, because the refused uploads held back the stable version.

**Fix.** At the level that refuses edits, a standby defers the tombstone of an object or version that it lacks, and without room to compact also that of a small one. A primary still merges them, so that no drain or pull waits for this.
In one run afterwards, the nodes kept at least 9 MiB through 708,000 such deletes. Once the photos were deleted, the backlog of 635,000 entries shipped in two minutes.
That run preceded the rule for small objects. With it, they kept 10 MiB through 111,000 deletes of those, and caught up 12 s after the photos were deleted.

**Limit, by reasoning.** While a refused upload holds back the stable version, those deletes wait until that upload or a larger object is deleted, or space is added.
