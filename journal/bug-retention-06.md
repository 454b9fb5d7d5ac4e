# retention-06: a multipart copy of a stale source reported a drained state

- Class: LOSS
- State: fixed
- Found by: an independent test of retention
- Test: `TestCopyReportsTheDrainStateOfItsSource` (test/simulation)
- Cost: a part has one more field, set from cluster version 3

UploadPartCopy had the cause and the fix of [clients-03](bug-clients-03.md). An application may see only the completion, so a part also records that its source was undrained, and the completion reports it. A repeated completion no longer has the parts, and reports `true` if the upload was created before a failover's drain ended, or within a minute of that.

Its case passes: the move kept the overwrite.
