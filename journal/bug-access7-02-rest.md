# access7-02-rest: three stale writes are not recognized after a purge has drained

- Class: SECURITY
- State: open
- Found by: the remainder of [access7-02](bug-access7-02.md), confirmed by an independent test
- Test: `TestWriteDoesNotRestateTheStateOfAPurgedObject` (test/simulation)
- Cost: none
- Known issue: If a purge and a new upload of a key drain between a client's read and its write, three writes take effect on that upload instead of getting 412: PutObjectAcl with `versionId=null`, the ACL document of `s3cmd modify` if the upload is shared with anyone, and a self-copy that restates a checksum header. The first two can publish it. Name the ETag, or use a strict bucket.

The old primary purged a public key and uploaded it again, with a grant to one user. Just after the drain, a client wrote back what it had read during the outage.

| Request | Without the purge | With the purge |
|---|---|---|
| PutObjectAcl with `versionId=null` and `public-read` | 412 | The upload is public |
| A private self-copy, then the purged object's ACL document | 412 | The upload is public |
| A self-copy with the purged object's `x-amz-meta-md5chksum` | 412 | The upload has the wrong checksum header |

The [manual](../docs/applications.md#after-the-drain-replaces-a-key) promises 412 for all three. The test uses an unversioned bucket.
On real processes the third also occurred in a versioned and a suspended bucket, and the first got 412 in a suspended one.

**Cause.** A purge merges as one prefix tombstone, so no row stores the [replaced state](replaced-state.md). The fix of access7-02 covers only the grants of a self-copy, and an ACL document above a private upload.
