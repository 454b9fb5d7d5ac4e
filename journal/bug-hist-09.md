# hist-09: a grant reaches a private version when a unit's row limit hides its target

- Class: SECURITY
- State: fixed
- Found by: an independent test of the core
- Test: `TestGrantSparesAVersionBeneathAnUnreadTarget`, `TestPullGrantsNothingBeneathAnUnreadTarget`, `TestGrantWaitsForAnUnreadRemoval` (internal/replication)
- Cost: an offer that depends on a version beneath the row limit takes one more round trip per 1,024 versions

The old primary held a private draft and a final version, both unshipped. The new primary made the key public, and then wrote 40 or 1,100 versions. The draft was public until the final version arrived.
A version waited for the target of a key edit only if that target was in its unit, and the later versions had pushed it beneath the unit's floor. A removal beneath the floor was missed in the same way.

The receiver now answers `OutcomeNeedEditTarget` if an edit's target may be beneath the floor, and the sender continues with lower versions. A pull that stops above a version of an edited key is incomplete.
A unit skips the versions of the receiver's current epoch, so the reported case needs no further round trip. A waiting version promotes the missing target instead of the latest upload.
A self-copy asks for lower versions together with an earlier removal. At first it waited instead, while the removal waited for its body (`TestSelfCopyMergesWithRemovalsThatNeedAnUnreadTarget`).
The history search found that deadlock once the row limit was set to 1.

On real processes no draft became public, with or without a second outage of the old primary. The cases of hist-01 to [hist-03](bug-hist-03.md) still pass.
