# access7-02-rest: three stale writes are not recognized after a purge has drained

- Class: SECURITY
- State: fixed
- Found by: the remainder of [access7-02](bug-access7-02.md), confirmed by an independent test
- Test: `TestWriteDoesNotRestateTheStateOfAPurgedObject` (test/simulation)
- Cost: for two minutes after a purge has drained, an unconditional request of these three forms gets 412 on a drained upload under its prefix, whatever value it adds

The old primary purged a public key and uploaded it again, with a grant to one user. Just after the drain, a client wrote back what it had read during the outage.

| Request | Without the purge | With the purge |
|---|---|---|
| PutObjectAcl with `versionId=null` and `public-read` | 412 | The upload is public |
| A private self-copy, then the purged object's ACL document | 412 | The upload is public |
| A self-copy with the purged object's `x-amz-meta-md5chksum` | 412 | The upload has the wrong checksum header |

The [manual](../docs/outage-rules.md#after-the-drain-replaces-a-key) promises 412 for all three. The test uses an unversioned bucket.
On real processes the third also occurred in a versioned and a suspended bucket, and the first got 412 in a suspended one.

**Cause.** A purge merges as one prefix tombstone, so no row stores the [replaced state](replaced-state.md). The fix of access7-02 covered only the grants of a self-copy, and an ACL document above a private upload.

**Fix.** One rule replaces that special case: after a purge, any value that the drained upload lacks counts as replaced. That covers grants, content headers, a smaller size and the `null` version's content.
The self-copy stores a hash of the grants that it found, so `s3cmd modify` still works if it read the upload itself: only a document with other grants gets 412.
