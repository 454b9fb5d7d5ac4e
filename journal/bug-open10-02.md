# open10-02: a delete with a version ID revealed which keys the source has

- Class: SECURITY
- State: fixed
- Found by: an independent test of the import
- Test: `TestVersionRemovalDoesNotRevealWhichKeysTheSourceHas` (test/migration)
- Cost: while a versioned bucket has an open import, a user who may neither list nor read a key cannot remove its versions

A user who could only upload and delete sent `DELETE ?versionId=null`. It got 503 for a key whose import failed, and 204 for a key that the source lacks.
While the source was down, it got 204 for a key that had arrived, and 503 for any other.

**Cause.** The removal of a version imports its key first, or its tombstone would make the import skip the other versions.

**Fix.** In a bucket without versioning, the source has only `null` versions. The request is a plain delete there, and no longer asks the source.
Elsewhere it needs the permission to list or read the key until the import is closed, and otherwise gets 403 for every key, also in DeleteObjects.

**Rejected.** Turning only the 503 into 403 keeps the difference. Answering 204 for every key needs a tombstone that removes one version and still admits the import of the others, which is a new rule of the merge.
