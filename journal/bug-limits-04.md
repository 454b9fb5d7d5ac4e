# limits-04: idle notification rules take the primary down while the standby is down

- Class: HANG
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestIdleNotificationRulesNeedNoGoroutinesWhileTheStandbyIsDown` (test/scenario)
- Cost: shard command 120, from cluster version 5. Beyond 1,000 pairs of a bucket and a target, `status` and the metrics omit the idle ones

With 6,400 pairs of an empty bucket and a target, 1,071 of 1,800 uploads failed once the standby had stopped.

**Cause.** Each shard's leader ran four goroutines for each pair. Each pair logged its position in both clusters once a minute and once in each epoch, and repeated a failed command without a backoff.

**Fix.** One dispatcher for each shard learns which feeds have changed, and starts a goroutine only for a subscription with something to read. One recorder for each cluster logs the positions that
have advanced, 128 to a command and one command at a time. A position is logged once more when the peer has its entries, and then never again until the next event.

**Rejected by reasoning.** A limit on the total of rules would let one user take them all.

**Remaining cost.** A pair still has a record of a few hundred bytes on each shard's leader, a change of the catalog walks all pairs, and `updateFeeds` lists every feed once a second. 100,000 rules were not measured.

**Independent test.** The original case passes, and none of 6,831 uploads lacked its notification through kills, pauses, failovers and rewritten rules, but the fix caused [feed11-05](bug-feed11-05.md), which is fixed.
