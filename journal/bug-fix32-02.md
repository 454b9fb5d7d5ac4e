# fix32-02: a self-copy that selects the pulled upload by If-None-Match or If-Modified-Since ignores its ACL

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix28-01
- Test: `TestSelfCopyThatRejectsTheUnpulledVersionHasItsOwnACL` (test/simulation)
- Cost: none

During a drain, the owner copied an unshipped public upload onto its key, with the one grant that the shipped content had, and with a condition that rejected the shipped content. The copy stayed public.

**Cause.** The fix of [fix28-01](bug-fix28-01.md) checked only the version ID and `If-Match` against the record from before the pull.

**Fix.** Every condition on the copy's source must accept that record, or the copy has the ACL that it states.
