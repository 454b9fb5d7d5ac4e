# hist-10: a self-copy of the previous release that drains after the upgrade makes `verify` fail

- Class: WRONG
- State: fixed
- Found by: an independent test of the core
- Test: `TestLegacySelfCopyConvergesWhenItsKeyEditMergesFirst` (internal/shard)
- Cost: none

`verify` reported conflicting headers at equal versions, and `--repair` did not resolve them. No S3 response was seen to differ.

At cluster version 2, a self-copy of a null version writes its headers twice at one version: to the record with `ModifiedAt`, and to the key edit without it. A unit merges key edits first, so the peer kept the second value.
From cluster version 3, a merge of equal header versions takes the later `ModifiedAt`. On real processes the clusters agreed in 2 of 2 runs, and a run without the fix failed.
