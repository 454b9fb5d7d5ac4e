# forced-empty: `failover --force` promotes empty nodes, whose control state has no history

- Class: WRONG
- State: fixed
- Found by: a reading of the code during an independent test of the fix for ops-07
- Test: `TestEmptyClusterCannotBeForced` (test/simulation)
- Cost: a cluster in which every node is empty cannot be forced. See also [admin2-02](bug-admin2-02.md)

With every node of `b` wiped and the other sites down, the command forked the initial configuration. `b` then served a store without buckets. That state had no `HistoryID`, so it matched every history.

The command now refuses if no running node has a copy of the control state, as `control recover` does. A deployment that an earlier release forced before its first catalog change
also matched every history. It now counts as `unnamed`, like the others of those releases.

On real processes, the command succeeded before the fix and refuses after it.
