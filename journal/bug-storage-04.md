# storage-04: erasure keeps names that no drain listed

- Class: SECURITY
- State: open
- Found by: an independent test of storage
- Test: `TestCompactErasesNamesThatNoDrainListed` (internal/tools/simulation)
- Cost: none
- Known issue: After a failover, the names of up to 15 objects per shard at each end of a drained range stay on disk until the retention ends, even if they are deleted and `compact` succeeds.

`deleteDirtyPages` keeps a whole page of the dirty list if the drain log refers to any of its 16 entries, and `FinishErasure` clears only the page at the head.
The fix is to clear the pages at both ends of each logged range too, in a command of cluster version 3. It was not attempted, for lack of time.
