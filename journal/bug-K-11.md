# K-11: a late body, a removal and a rebuild each ended an access ceiling

- Class: SECURITY
- State: fixed
- Found by: the design of the access ceiling; an independent test showed all three on separate processes
- Test: `TestLateBodyGetsNoAccessThatALaterOfferHasRemoved`, `TestRemovalUncoversNoVersionBeneathAMissingUpload`, `TestSearch` (test/keysearch), `TestRebuiltClusterRefusesTheContentThatALostUploadReplaced` (test/simulation)
- Cost: a log write for some offers without a body, and a removal can get 503. Not timed

| Gap | How it showed | Cause | Fix |
|---|---|---|---|
| a | On a slow link, the standby answered 200, 403, and 200 again for a revoked object | The revocation overtook the body, whose record had the earlier ACL and ended the ceiling | The receiver stores the edited record, and the body takes effect with it |
| b | The new primary removed its own upload, and served a public version whose private replacement it had been offered | No limit was stored for a hidden version | The removal gets 503 while the replacement is missing |
| c | After a write-off, the rebuilt cluster served content that the other refused | A ceiling is no record, so the copy omitted it | The copy carries it, and both clusters keep it until an edit |

The same mistakes also affected a new key, a body that a later version overtook, the removal of the shown version itself, and b followed by a write-off.
The fixes apply from cluster version 5. [The design](known-changes.md) has the options, the costs and the limits.

All three cases pass on separate processes. In b the removal is now refused with `503 SlowDown`, which the tests assert.

**Independent test.** On separate processes, 120 keys that were restricted over a slow link were never served again after a refusal, and ceilings held through a write-off, a second rebuild and removals; it found [access11-02](bug-access11-02.md), and that a write-off also keeps refusing a public version if any lost version above it was private, until its ACL is edited.
