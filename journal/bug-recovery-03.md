# recovery-03: two name conflicts stop the recovery of all buckets

- Class: HANG
- State: fixed
- Found by: an independent test of recovery
- Test: `TestMergeFindsAFreeNameForEachBucket` (internal/control)
- Cost: none

The recovery tried one suffix, and its refusal blocked every later bucket and the drain. The [merge](bug-fencing-01.md) counts up until a name is free. The case drains, and reads 20 of 20.
