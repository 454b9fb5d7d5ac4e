# units-05: the lower part of a unit uncovers an old version on the standby

- Class: WRONG
- State: fixed
- Found by: the search of short histories, with the row limit set to 1
- Test: `TestReplay` (test/keysearch)
- Cost: each further part of a unit looks up the current version

A unit ended at its row limit, so the standby asked for lower versions. Meanwhile the primary uploaded a version and removed the previous one.
The lower part had that removal but not the upload, and the standby showed an old public version as current. This also happens at the real limit of 32.

A further part now includes the highest version if that was written after the first part. This was shown in the key search, not on real processes.
