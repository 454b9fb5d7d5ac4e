# ci-20: a flush stores a renamed tree under its earlier ID

- Class: PROMISE
- State: fixed
- Found by: `TestStoreMatchesModel` on a machine with three runnable threads for each core
- Test: `TestFlushStoresATreeThatIsRenamedMeanwhileUnderItsNewID` (internal/storage/writeback)
- Cost: a flush that overlaps the install of a snapshot freezes its trees again

After a power loss, a tree had rows that it had never held. Seed 0 failed in 2 of 12 concurrent processes of three runs each, and in none of 144 runs after the fix.

**Cause.** A flush lists the trees with their IDs, and then freezes one after another. It started over if a listed tree had been dropped, but not if one had been renamed.
A tree that was renamed and written between the two steps was stored under its earlier ID, with the later rows.

In a node, only the install of a snapshot renames a tree. After a crash before the next flush, the table had its earlier rows, which is permitted, and its staging tree
had the snapshot with some later commands. No request reads a staging tree.

**Fix.** The flush also starts over after a rename.
