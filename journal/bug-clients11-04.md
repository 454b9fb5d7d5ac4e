# clients11-04: a switchover drops a lagging target's expiry notifications

- Class: PROMISE
- State: open
- Found by: independent test of the clients
- Test: `TestPendingExpiryNotificationSurvivesASwitchover` (test/scenario)
- Known issue: After a switchover, the `LifecycleExpiration` events that a target has yet to receive become `ObjectRemoved`. A rule without that event loses them, with no Reconcile message.

Forty objects expired while the webhook of a rule for `s3:LifecycleExpiration:*` answered 503. After `verify` had agreed and a switchover, it got no event and no `epochstore:Reconcile`, in 2 of 2 runs.
Without the switchover it got all 40.

**Cause.** `describeCommand` gives each change that the standby merges the origin `replication`. `listEventNames` reports an expiry only for the origin `lifecycle`.

The test uses one shard, so the event of a later upload shows that the expiry's entry has been passed.
