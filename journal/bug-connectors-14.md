# connectors-14: a shard that is restored from empty disks sends no Reconcile notification

- Class: WRONG
- State: fixed
- Found by: an independent test of the connectors
- Test: `TestEveryShardRestoredFromEmptyDisksSendsReconcile` (test/scenario)
- Cost: a shard that was ever restored or rebuilt sends a needless Reconcile if a failover follows a new rule before its first position is recorded

A target received the events of 60 unshipped uploads. The primary lost its disks and was restored with a write-off, and the target was never told that the objects were gone.

**Cause.** A subscription detected a restore by comparing the shard's incarnations with those in its stored position. An empty shard has no position.
The fallback compared the feed's first catalog revision with the rule's, and that is zero if the feed starts before the first merge.

**Fix.** A subscription without a position, for a rule of an earlier epoch, sends Reconcile if either cluster's shard has had a new incarnation.
The first attempt raised the feed's first revision instead. It passed the original case, but needed a new command field, and by the code missed a backup that has the feed and not the rule.

**Independent test.** The fix sent Reconcile without any restore ([feed11-06](bug-feed11-06.md), fixed).
