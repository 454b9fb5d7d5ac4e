# client5-02: `s3cmd modify` publishes an unshipped private upload

- Class: SECURITY
- State: fixed
- Found by: an independent test of the clients
- Test: `TestHeaderEditOfS3cmdPublishesNoUnshippedChange`, `TestHeaderEditOfS3cmdAcrossTheDrainPublishesNothing` (test/simulation); `TestHeaderEditsStayBeneathUnshippedChanges` (test/interop)
- Cost: applies from cluster version 4; in a versioned bucket, `s3cmd modify` of a shared, unsettled object fails with 503 and leaves it private

After a failover, `s3cmd modify --add-header` ran on 20 public objects that the old primary had overwritten privately or made private. After the drain anyone could read all 20. With one CopyObject that restated the ACL, nobody could.

**Cause.** s3cmd 2.4.0 reads the ACL, copies the object onto itself, which makes it private, and writes the ACL back with an unconditional PutObjectAcl.

**Fix.** The self-copy records the grants that it removed. An ACL document that restates them keeps only those that the drain confirms, or gets 503 where the key can have versions. See [carried state](carried-state.md).

**Wrong guesses.** This file used to say that a deliberate share sends the same requests. It does not: there, the ACL before the copy was private.
The first test could never pass, because it signed its final read as the owner.
