# fix37-01: a self-copy of a null version beneath a marker or a later version publishes the upload that it pulls

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix35-02
- Test: `TestSelfCopyOfANullVersionBeneathAMarkerFailsIfItsPullReplacesIt` (test/simulation)
- Cost: none

This is the remainder of [fix35-02](bug-fix35-02.md). Beneath a shipped delete marker, the copy published the private upload in 24 of 24 cases. It also did so beneath a version that had shipped first, and after three failovers.

**Cause.** The copy's first read is of the current version, and the pull reports only that version's earlier record.

**Attempt.** A copy that pulled beneath an upload of the new epoch got 412. That refused sound copies for as long as a body was pending ([fix37-02](bug-fix37-02.md)), and was removed.
Reading the `null` version first would lose the earlier current version, which the guard of fix28-02 needs. A pull that reports both records was not built.

**Fix.** The merge marks the row of the `null` version itself, and the copy is checked against that row when it is applied. It no longer matters which read pulled. See [replaced state](replaced-state.md).
