# restore7-03: the empty replicas of a whole shard resume a replaced control group

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestEmptyReplicasOfAWholeShardDoNotResumeTheReplacedControlGroup` (test/simulation)
- Cost: a node that restarts on a copy before it has reached the control leader is restored at that start too

This is the remainder of [force7-01](bug-force7-01.md). Cluster b had four nodes, was forced, and stopped. Three of them returned on empty disks, and the fourth stayed down.
On real processes, the restarted cluster a then accepted writes in the old epoch and returned content that b had overwritten.

**Cause.** A node counted as intact if one of its replicas had a term. Without the control group, three empty replicas confirm each other as a new group, and take one.

**Fix.** The [disk token](restored-disks.md) decides instead. A missing or mismatched one now stays until the node's first renewal, so it shows across restarts that the node has yet to learn what its disk lost.
A node without replicas can therefore be intact too, and a backup from a release without the token is not.
