# history-04: a delayed self-copy loses a revocation that the new primary has collected

- Class: SECURITY
- State: fixed
- Found by: a long run of `TestKeyEditsConvergeToASingleStore`
- Test: `TestDelayedSelfCopyInheritsACollectedKeyEdit` (internal/shard)
- Cost: during a drain, a write to a version that an earlier epoch has edited after its upload's epoch adds a backlog entry

Cluster b revoked a version through a key edit, and then copied it onto itself. Only the edit shipped before the failback. Cluster a edited the source again and collected the key edit.
When the copy arrived, it stayed public on a and private on b. The same held for tags. It was reproduced on shards only, not on real processes.

A self-copy carries its source's registers without the key edits, and a snapshot kept only writes from before the copy's epoch. A write now also takes a snapshot
if it may overwrite a key edit of an earlier epoch, and stable key edits are merged into the later snapshots before their removal. [history-05](bug-history-05.md) remains.

The test's single store also lacked the inheritance from siblings, so about one random history in 5,000 failed although the shards were right. It now has that rule.
