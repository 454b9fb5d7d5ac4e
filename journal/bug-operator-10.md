# operator-10: `verify` agreed while open uploads differed

- Class: WRONG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestVerifyComparesOpenUploads` (internal/admin)
- Cost: `verify` also reads the records of uploads and parts

`verify --bodies` exited with 0 while 8 of 8 acknowledged parts existed in one cluster only. It compared only objects and versions, and the uploads of release 1.0.0 are in no backlog.

From cluster version 3 the digests include uploads and parts. A part counts only while its upload is open in both clusters, because each removes obsolete parts by itself.
A shard with an upload of 1.0.0 counts as unshipped until [that has replicated](bug-record-28.md).

Its case passes: both clusters have 8 of 8 parts.
