# fix34-01: after a failback, an edit makes the standby serve an object that it has denied

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for record6-03
- Test: `TestStandbyEnforcesUnpulledPendingRecordOnlyAfterBeingPrimary` (internal/shard)
- Cost: a key's row of pending offers stores one more epoch

After a failback without a pull, a tag edit on the primary turned the standby's 403 into 200 with the old public bytes, in 4 of 4 runs.

**Cause.** The fix for [record6-03](bug-record6-03.md) decided by the epochs of the pending offers, and a later edit replaces an offer.

**Fix.** The row stores the shard's epoch at its creation, and that decides. A row from an earlier build has none, and is enforced. Both modes of the case then passed, once each.
