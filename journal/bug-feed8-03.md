# feed8-03: just after a switchover, the old primary delivers an event and then answers 404 for its key

- Class: PROMISE
- State: fixed
- Found by: a consumer that read each new key after its event, on real processes, during switchovers under load
- Test: `TestForwardedRequestForChangesReturnsOnlyShippedEvents` (test/simulation)

**Cause.** After a switchover, the old primary's nodes forward reads to the new primary for a while, and then read their own shards again.
Forwarded reads and listings wait until what they saw has shipped, but reads of a feed and of an inventory did not.

**Fix.** They wait too, for the keys in their reply.
