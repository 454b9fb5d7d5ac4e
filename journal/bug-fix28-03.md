# fix28-03: a standby that loses every disk directly after its first merge counts as complete

- Class: WRONG
- State: fixed
- Found by: an independent test of the fix for lead6-first-seconds
- Test: `TestBacklogIsKeptUntilTheReceiverHasItsFirstWatermarks` (internal/replication)
- Cost: a new deployment's first changes leave the backlog only once the standby's first watermarks are committed

The standby of a new deployment was wiped 20 ms after it first served an object. In 7 of 12 runs it counted as healthy, and after a switchover it answered 404 for acknowledged objects.

**Cause.** [Only users' writes waited](bug-lead6-first-seconds.md) for a new shard's watermarks. The standby acknowledged offers without them, so its empty replicas formed a new group.

**Fix.** It also delays its answer to offers until then, and fails them after 2 s. The primary keeps their backlog entries meanwhile.
