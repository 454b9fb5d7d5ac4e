# lead4-blocked-write: a write that hangs on a separately mounted log is not detected

- Class: PROMISE
- State: fixed
- Found by: a review of the detection of blocked disks
- Test: `TestSyncStateShowsABlockedOperationButNoWaitForSpace` (internal/storage/segmentlog)
- Cost: none

The log directory of follower `a2` was a mount of its own, on which one write hung. After 85 s, `status` still reported all nodes as healthy, although `a2` had stored none of the uploads of that time.

The node watched only the log's fsyncs and a probe file. The write blocked before its fsync, and the probe was on the other disk.

It now watches the whole group commit, including the creation of a segment. Every write that returns counts as progress, also one that lacks space. In the same run, `status` reported the node as down after a minute.
