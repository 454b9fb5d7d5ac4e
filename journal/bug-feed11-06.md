# feed11-06: a failover soon after a new rule sends a needless Reconcile message

- Class: WRONG
- State: fixed
- Found by: an independent test of the feed's fixes
- Test: `TestMissingPositionNeedsReconcileOnlyAfterANewIncarnation` (internal/feed/notify)
- Cost: none

`TestNotificationsSurviveDeadTargetsAndAFailback` failed in 15 of 18 runs on real processes, in a deployment without any restore. It was a regression of [connectors-14](bug-connectors-14.md).

**Cause.** That fix took a sum of incarnations above 0 for a restore, but each cluster starts at 1.

**Fix.** The sum must be above 2. The unchanged test then passed 12 of 12 runs.

**Independent test.** A failover just after a new rule, which the standby had missed, gave no Reconcile message and lost none of 200 events.
