# clients11-05: a change of a rule drops its pending notifications

- Class: PROMISE
- State: open
- Found by: independent test of the clients
- Test: `TestPendingNotificationSurvivesAChangeOfItsRule` (test/scenario)
- Known issue: A change of a notification rule also applies to the events that its target has yet to receive, and drops those that it no longer selects, with no Reconcile message. Change a rule only while its lag is zero.

Forty keys were uploaded under a rule's prefix while its webhook answered 503. After a change of the prefix, the webhook got no event and no `epochstore:Reconcile`, in 2 of 2 runs.
If the same rule was stored again, it got all 40.

**Cause.** `makeRecords` filters by the bucket's rules at the time of delivery, whatever the `Revision` of the change. The subscription's position then passes the unselected entries.

The test uses one shard, so the event of a later upload shows that the pending entry has been passed.
