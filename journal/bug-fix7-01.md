# fix7-01: a merge leaves the forced primary with two failure domains

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for fix6-02
- Test: `TestMergeKeepsANodeWhoseSuccessorWasRemoved` (internal/control)
- Cost: the merge drops such a removal. A move to the removed successor, and so `node add`, waits for the repair delay

This was a regression of [fix6-02](bug-fix6-02.md). `b0` was being replaced by `b3` while `b` was down. `b` was forced, and `b3`, which had failed, was removed.
When `a` returned, the merge made `b0` a leaving node although it had no successor. Large uploads got 507, and the drain stalled.

Each group had checked the failure domains of its own change, and nothing checked their combination. The merge now starts a removal only if three domains remain.

On real processes the epochs drain, and uploads get 200. [fix9-01](bug-fix9-01.md) extends the fix.
