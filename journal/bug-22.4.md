# 22.4: an older write undoes a delete

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestReplay` (test/keysearch)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

In the shards, a survivor that had missed versioning wrote a plain tombstone, which hid no version. While a skipped epoch is undrained, its delete now becomes a null delete marker once a version lies beneath it, and what it replaces is retained. With that, the case passes on real processes.
