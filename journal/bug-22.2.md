# 22.2: "make private" is lost for good

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestReplay` (test/keysearch)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

An edit without a version ID reached only versions above the one that it found. After an unshipped removal its target lies beneath. Each cluster now derives the target after every merge, and stores the result once the edit is stable. Its case passes on real processes.
