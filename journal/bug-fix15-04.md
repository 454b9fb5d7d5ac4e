# fix15-04: removing thousands of old versions after a failback slows the drain

- Class: HANG
- State: open
- Found by: an independent test of the fixes of key edits
- Test: `TestRemovalsAfterFailbackAddFewKeyEditsToEachMerge` (internal/shard)
- Cost: none
- Known issue: If thousands of old versions of one key are deleted by ID after a failback, while the other cluster has unshipped versions of that key, the drain slows and other uploads of its shard can take seconds. With 8,000 and 500 versions it took about a minute. Delete them after the drain.

A key had 8,000 versions from epoch 1 and 500 unshipped ones from epoch 2. In epoch 3 the owner removed the 8,000. The drain took 45 to 68 s, against 10 s without unshipped versions.
Other uploads took up to 1.9 s, and none failed.

Each removal writes a snapshot for a self-copy that may have yet to arrive (`writeSnapshot`). Each merge then lists all of them, and builds a range for each.
The fix of [history-04](bug-history-04.md) extended this to versions that a key edit had changed. It also occurs without an edit, perhaps because the shard's stable version lags; that is unconfirmed.

The snapshots keep revocations, so they cannot be omitted. A merge would have to read only those of its self-copies' sources. That was not attempted.
