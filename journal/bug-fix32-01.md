# fix32-01: a self-copy of a null version publishes the upload or undoes the revocation that it pulls

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fixes for fix28-01 and fix28-02
- Test: `TestSuspendedSelfCopyDoesNotPublishWhatItPulls`, `TestVersionedSelfCopyFailsIfItsPullReplacesTheNullVersion` (test/simulation)
- Cost: with versioning suspended, a self-copy that has pulled reads its record once more

With versioning suspended, the owner edited a header during a drain and restated `public-read`. The copy pulled a revocation or a private upload, and made the result public.
With versioning enabled after the failover, a copy of `versionId=null` with a public ACL published the upload that it pulled.

**Cause.** The read that looks for the current version pulls. The edit that followed assumed that the owner's request had pulled nothing, and skipped the comparison with the record from before the pull.
The copy that adds a version compared only version IDs, and two null versions have the same.

**Fix.** The edit makes that comparison whenever the request has pulled. Both kinds of self-copy answer 412 if their pull has replaced the content of the version that they name by its ID alone.
