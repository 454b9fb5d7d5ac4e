# fix1-04: a versioned self-copy accepts the date of an unshipped upload

- Class: SECURITY
- State: fixed
- Found by: a review of the fix for clients-09
- Test: `TestVersionedSelfCopyRefusesTheDateOfAnUnshippedUpload` (test/simulation)
- Cost: during a drain, a versioned self-copy with a date after the object's own gets 412, as an unversioned one does

A self-copy that adds a version reads its source like a copy to another key, which checked for the date of an undrained epoch only with a range.
So the stale content satisfied the date of the unshipped upload, and became public. The check now covers a self-copy of the current or the null version.
