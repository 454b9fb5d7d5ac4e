# space11-03: after the loss of a node, uploads to nearly full disks can get SlowDown

- Class: PROMISE
- State: open
- Found by: CI, in `TestRepairLeavesNearlyFullDisksWritable`. It is a regression of [space admission](space-admission.md)
- Test: none that fails reliably

Four nodes have disks of 69 MB that are 71% full, mostly with bodies in the log. One is killed, and repair begins. Uploads then get "the disks of the shard are freeing space". Nothing is lost.

**Cause.** A checkpoint keeps segments for an absent follower or a snapshot, and only a later checkpoint releases them. None was due once all retained replay starts had reached the active segment, so the
copy of a repaired replica counted as garbage for 30 s. Now a checkpoint that keeps earlier segments makes the next one due. `TestIdleNodeReleasesSegmentsOfAbsentFollower` (internal/multiraft) fails without that.
A first fix covered only the saved replay start. With it, a batch of uploads still took 21 to 41 s in 3 of 19 runs, and a trace showed the retention floor 31 segments behind.
`TestIdleNodeReleasesSegmentsOfLaggingFollower` fails with that first fix alone.

**Open.** Segments stay for an absent follower for eight checkpoints, which take 4 s while uploads wait, so a client can still get this SlowDown. The test of 5a4f9e05 allowed none. No test reproduces it reliably.

**The tests.** `TestRepairLeavesNearlyFullDisksWritable` required that no replica moves, that `status` names the lack of space, and that no upload is refused. Now a log that fills its disk is packed and compacted at once, which frees the space for a replica in some runs.
Its case with bodies in the log therefore checks only that the uploads succeed. During the repair and after the node's return, it repeats this one SlowDown for up to two minutes. That is weaker.

A second reader rejected that as a replacement, because no test then required that real disk usage blocks a move. `TestRepairMovesNoReplicaToDisksWithoutSpace` now has all three requirements, on a log of one segment that nothing can free. It passed 14 of 14 runs, and fails if a node overstates its free space.
Another reader found the pair as strict as the test of 5a4f9e05 about moves and `status`, but weaker about uploads. The new test has no garbage and no unpacked bodies, so nothing requires uploads without a refusal in the original state. That is the open part of this bug.
Limiting the disks after the kill, and larger disks with another file on them, both failed to keep the bodies in the log.
