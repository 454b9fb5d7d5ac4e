# client5-02: `s3cmd modify` publishes an unshipped private upload

- Class: SECURITY
- State: open
- Found by: an independent test of the clients
- Test: `TestHeaderEditOfS3cmdPublishesNoUnshippedUpload` (internal/tools/simulation)
- Cost: none
- Known issue: While an epoch is undrained, `s3cmd modify` on a public object publishes an unshipped private upload of that key, and undoes an unshipped revocation. Edit headers with one copy that states the ACL, or wait for the drain.

After a failover, `s3cmd modify --add-header` ran on 20 public objects that the old primary had overwritten privately or made private. After the drain anyone could read all 20. With one CopyObject that restated the ACL, nobody could.

**Cause.** s3cmd 2.4.0 reads the ACL, copies the object onto itself, which makes it private, and writes the ACL back with an unconditional PutObjectAcl.

**Why it has no fix here.** An owner who edits a private object's headers and then decides to share the key sends the same requests.
The merge rules promise that such an edit governs the key, whichever content drains in, so the server cannot cancel one and keep the other. The manual now names the command.
