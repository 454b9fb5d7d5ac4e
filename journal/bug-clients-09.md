# clients-09: a multipart copy that was guarded by a date joined two contents

- Class: WRONG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestPartCopyRefusesTheDateOfAnUnshippedUpload`, `TestEditRefusesTheDateOfAnUnshippedUpload` (test/simulation)
- Cost: a ranged part copy or an edit gets 412 for a date that could name another content

Stale content is older than the date of an unshipped upload, so the condition held for both. A ranged part copy, an ACL edit, a tag edit or a self-copy now refuses a date that is later than the object's and falls in an undrained epoch. See also [apps-05](bug-apps-05.md) and [fix1-04](bug-fix1-04.md).

Its case passes: the copy equals the new content.
