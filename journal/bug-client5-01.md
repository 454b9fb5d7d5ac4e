# client5-01: a header edit by mc puts stale bytes above an unshipped upload

- Class: WRONG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestHeaderEditThatNamesTheCurrentVersionStaysBeneathUnshippedChanges` (test/simulation)
- Cost: during a drain, a self-copy that names a version and replaces its metadata reads the current version too

After a failover, `mc cp --attr` of a key onto itself in a versioned bucket made the old bytes current above an unshipped upload, and undid an unshipped delete.

**Cause.** mc adds the version ID from its own HEAD to the copy source. Any self-copy with a version ID counted as the restoration of that version, and so as an upload.

**Fix.** A self-copy that replaces the metadata of the current version is now a bound self-copy, as with `If-Match`. The copy of a noncurrent version, or one that keeps the metadata, is still an upload.
So is any such copy before cluster version 3, and that of a user who may read the version only by its ID.
