# fix3-01: an edit accepts a shared date

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fixes for dates
- Test: `TestEditRefusesASharedDate` (test/simulation)
- Cost: an edit of an object whose date is shared needs `If-Match` or a later date

The fix of [record-9](bug-record-9.md) kept a shared date from validating reads, but not edits. With three uploads in one second, PutObjectAcl under the date of the second one published the third.
An edit or a self-copy whose `If-Unmodified-Since` equals a shared date now gets 412.
