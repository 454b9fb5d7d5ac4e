# fix19-03: after a write-off, the returning witness revived a deleted name as a public bucket

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix18-01
- Test: `TestBucketThatIsMergedAfterAWriteOffIsNotPublic` (internal/control)
- Cost: a bucket that returns after a write-off has public access blocked, even if its name was never used again

After a forced failover and `rebuild --write-off`, a user deleted a new bucket. The witness then returned with the replaced catalog, which had a publicly writable bucket of that name. It came back, empty, and took anonymous uploads.

The write-off ended the wait of [fix18-01](bug-fix18-01.md) without a merge.

A bucket that is merged after such a write-off now has public access blocked. It still returns under its name, because its creation was acknowledged, and the catalog does not keep every deleted name.
