# restore7-02: a restored and an empty replica let an epoch drain without its writes

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestRestoredReplicaBesideAnEmptyOneStartsNoShardWithIncompleteWatermarks` (internal/multiraft)
- Cost: after a forced failover, such a shard needs its original disks or `shard restore --write-off`, as one with two restored replicas does

a0 and a1 acknowledged an upload while a2 was down, and `b` was forced without watermarks. a0 returned on restored files and a1 on an empty disk. On real processes epoch 1 ended as `drained`, and the key was missing.
With a1 restored too, the shard was stale and the epoch stayed undrained. A restored node also becomes empty by itself if its copy of the log ends before its copy of the index.

**Cause.** `mayHaveRestoredQuorum` took every peer that was not restored for a current one.

**Fix.** An empty peer is not current.

A shard that started without the control group bypassed this: [fixes7-02](bug-fixes7-02.md).
