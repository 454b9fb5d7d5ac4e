# limits-05: a node that missed the cleanup of a full cluster never catches up, and makes every upload fail

- Class: HANG
- State: open, apart from the refusals
- Found by: an independent test of limits
- Test: `TestFullFollowerThatCannotCatchUpRefusesNoUpload` (test/simulation), `TestImportReplacesRowsThatFillTheDisk` (internal/storage/rowstore)
- Cost: a shard with such a follower accepts uploads on two replicas
- Known issue: A node that was down while its full cluster was emptied and refilled may lack the room to copy its shards beside their old rows. Its shards keep two replicas until its disk is enlarged or the node is replaced.

A full node returned after its peers had deleted all objects and stored new ones. Its snapshots failed for lack of space, and every upload got 507.

**Cause.** Leaders took the shortage of any live voter as their own. A snapshot is also imported beside the old table, whose bodies are freed only when it is complete.

**Fix.** An excluded voter that receives no entries no longer counts.

**What remains.** The import still needs room for the new bodies that are in the source's log. The original script passed in two runs, but it also passed in two of five before.
Dropping the old table first would give the room. It was not attempted: the replica must keep its committed state while it may be the last copy.
