# feed8-01: after a failover, a notification target that was dead gets neither its events nor a Reconcile message

- Class: PROMISE
- State: fixed
- Found by: reading how a new primary finds the first event, and then two runs on real processes
- Test: `TestStandbyThatMissedARuleLosesNoEventSilently`, `TestOldPrimaryReportsAChangeThatDrainedAfterARule` (test/scenario)
- Cost: one command a minute for an idle subscription

In both cases a rule was added while the other cluster was stopped, and its target was dead until that cluster had become the primary. The target got 0 of 200 events, and `status` showed no lag.

**Cause.** A rule's start was only a catalog revision, which locates it only in the feed of the primary that stored the rule.

1. A returning standby merged the backlog before it started its feed. It also ignored the primary's `RecordDelivery` until then, which an unchanged position never repeated.
   Without a position it started at the rule's revision, and that search cannot detect a gap.
2. Changes that drained after the rule are events on the new primary. In the old primary's feed they precede the rule's revision, so it dropped them although the position selected them.

**Fix.** The position alone selects the events, and an unchanged one is logged again every minute. A later primary without a position sends `epochstore:Reconcile`
if its feed began after it had seen the rule's revision, or if an epoch was undrained when the rule was stored.
Sending it whenever the position is absent was simpler, but asked for a needless inventory after a failover within a second of the rule.
