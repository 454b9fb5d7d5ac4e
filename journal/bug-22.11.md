# 22.11: a conditional multipart upload checks the null version

- Class: WRONG
- State: fixed
- Found by: an independent test of failovers
- Test: `TestUploadCreationChecksTheCurrentVersion` (test/simulation)
- Cost: cluster version 3; see [22.1](bug-22.1.md)

`startUpload` evaluated its condition on the key's own row. In a versioned bucket it now loads the current version. It has no case on real processes.
