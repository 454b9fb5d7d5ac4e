# fix10-01: an edit with `If-Unmodified-Since` and a self-copy undo an unshipped revocation of the sibling

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix9-02
- Test: `TestReplay` and `TestSearch/sibling-conditions` (test/keysearch)
- Cost: none beyond that of fix8-01-sibling-edit

After a failover, the new primary made a key private with a self-copy. After a failback, the first cluster set a public ACL under the upload's date,
and copied the key with the grants restated. The drain left it public. A single store would have answered the edit with 412. No release has this bug.

[fix9-02](bug-fix9-02.md) let every bound edit override the sibling, which has the source's ETag but not its date. The key search sent only `If-Match`.

No ACL overrides a sibling now. An edit with `If-Match` [reaches the sibling itself](bug-fix8-01-sibling-edit.md), and the copy inherits it from there.
An edit with a date condition only removes grants and tags from the copy.

The key search now sends dates too. It also compares the current version with a plain store, which evaluates conditions and permissions itself and has no rule for siblings.
