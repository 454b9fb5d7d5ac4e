# record-12: users and keys that the survivor missed never return

- Class: LOSS
- State: fixed
- Found by: a review of the project's records
- Test: `TestMergeKeepsTheUsersAndKeysOfBothGroups` (internal/control)
- Cost: as fencing-01

The recovery added only the owners of buckets, without their keys. The fix is the merge of [fencing-01](bug-fencing-01.md).
It carries new users and keys and their deletions, and never brings back what the new group has revoked. There is no case on real processes.

Until a node that knows a change returns, the survivor cannot apply it.
