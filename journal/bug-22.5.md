# 22.5: a pull ignores key edits

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestPullIncludesKeyEdits` (internal/replication)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

The filter and the pull left out key edits, so `pulled: true` was false after two failovers. Both now cover the key's whole unit. Its case passes on real processes.
