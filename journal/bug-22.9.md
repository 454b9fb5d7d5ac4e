# 22.9: sharing a key publishes its noncurrent versions

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestReplay` (test/keysearch)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

A key edit applied to every version between the one that it found and itself. Now only that version and the target gain a grant. Its case passes on real processes.
