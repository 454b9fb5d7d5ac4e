# admin5-05: after `shard restore --write-off`, no command lists the epoch's retained copies

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestPrimaryWithADeadShardFailsOverAndIsRestored` (test/operation)
- Cost: none

The old primary lost two nodes before its drain. After the restore its surviving replica drained and retained 12 superseded uploads, and `status` advised `drain-report 1`. That command refused, and said that the counts were lost.

**Cause.** It refused every abandoned epoch, although a write-off of single shards leaves the results of all surviving replicas.

**Fix.** It refuses only an epoch without written-off shards, which a rebuild abandoned. For any other, the report, the list and the console say that they omit what was lost with the disks, and a key without a result counts as unknown.
