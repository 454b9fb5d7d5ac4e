# undo7-02: an undo restores revoked tags, which publish the object

- Class: SECURITY
- State: fixed
- Found by: an independent test
- Test: `TestUndoRestoresTheNewestTagsOfBothClusters`, `TestUndoPublishesNothingThroughATag` (test/simulation)
- Cost: a restore reads both clusters' copies. The restored tags satisfy no `Allow` and no lifecycle rule until they are set again

A policy let everyone read objects with the tag `public=yes`. The owner changed the tag during an outage, and the object was then deleted.
`drain undo` reported a private object, and an anonymous read returned 200. Edited headers were reverted in the same way.

**Cause.** The undo used the primary's held copy. An edit that had not shipped before the delete is only in the copy of the cluster that made it.

**Fix.** The restore merges the headers and tags of both copies. That alone misses an edit whose copy was evicted, and one that was made on older content than the restored one.
So the object also gets an empty alternative tag set, with which no tag satisfies an `Allow`. Dropping the tags instead would have disabled every `Deny` that names one.

**What remains.** In those two cases the object has the earlier tags. If a policy allows everyone to read the prefix except for a tag, and the missing edit added that tag, the object is readable.
[undo7-02-rest](bug-undo7-02-rest.md) has since fixed the second case.
