# 22.8: a self-copy and a delete of its source destroy the only copy

- Class: LOSS
- State: fixed
- Found by: an independent test of failovers
- Test: `TestReplay` (test/keysearch)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

During a drain, a versioned self-copy was an edit in place. It now adds a version that sorts directly above its source, and writes a key edit. Its case passes on real processes.
