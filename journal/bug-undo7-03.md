# undo7-03: an undo fills the disks and evicts its own sources

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestUndoThatFillsTheDisksEvictsNoneOfItsSources`, `TestUndoPausesTheEvictionForALimitedTime` (test/simulation)
- Cost: on full disks, uploads wait up to two minutes longer for an eviction after an undo. Each step of a shortage scans the held copies once more

Pack disks of 400 MiB were 66% full with the held copies of 132 deleted objects, and `status` had no problem. `drain undo` restored 114 and filled the disks.
Both clusters then evicted 92 copies each within 25 s. After two repetitions 116 objects existed, and the command reported success.

**Cause.** An undo stores each body a second time. The eviction took the oldest copies, whether or not they had been restored.

**Fix.** A shortage first releases the copies whose size and ETag are those of their key's current content. An undo pauses any other eviction, in every shard of both clusters,
until two minutes after its end. A shard that finds a redundant copy pauses too, so that the space can become free.

| Option | Result |
|---|---|
| Release redundant copies, without a pause | Not run. An undo works on four shards at a time, and the others would evict at once |
| Delay the first eviction of every shortage by 90 s | Built. Replication to a full cluster waited that long without any undo, and two tests failed |
| Let the restored object take over the held body | Not built. It would need no space, but the body may be in the other cluster, and the standby would still receive a second one |

**What remains.** The pause is in the leader's memory. A new leader can take one step before the next renewal, 10 s later.
