# console-4: in an outage, the console shows too few notifications behind

- Class: WRONG
- State: fixed
- Found by: an independent test of the console
- Test: `TestNotificationLagIsPartialWithoutAShardOrBeforeADrain` (internal/admin)
- Cost: none

When two nodes of the primary stopped, the lag fell from 42 events to 28 with nothing delivered, and the card then vanished. After the failover it was green, with no lag.

**Cause.** The lag is a sum over the shards that report, and the events of unshipped changes are in no feed of the new primary.

**Fix.** In both cases the status marks the lag as partial. The console, `status` and the problem then say "at least", and an open page keeps its cards, with unknown figures.
