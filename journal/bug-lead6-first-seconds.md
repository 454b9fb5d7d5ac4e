# lead6-first-seconds: A primary that loses every disk directly after its first start serves an empty store

- Class: WRONG
- State: open
- Found by: an independent test of recovery
- Test: `TestPrimaryWipedBeforeItsFirstWatermarkServesNoEmptyStore` (internal/tools/simulation)
- Cost: none
- Known issue: If all replicas of a shard lose their disks within about a second of a new deployment's first start, the shard starts empty. It answers 404 for objects that it had acknowledged, and `status` reports no problem.

On 2 x 3 nodes, 50 objects were uploaded and shipped directly after the first start, and every node of the primary then restarted on empty disks.
With the disks lost 0.3 s after the start, the primary answered 404 for 16 of 16 objects that the standby served intact, and all nodes counted as healthy.
At 0.9, 1.4, 2.4 and 3.4 s it answered 503 and `status` reported the empty disks, as it should. Each time was run once.

**Cause.** Only a [watermark](../docs/replicas.md) tells empty replicas from a new group. Nodes report theirs every 0.25 s and the control leader commits them once a second, but a new shard accepts writes at once.

**Attempt.** Every starting node was given the lowest watermark once `HasServed` is set, as after a [forced failover](bug-recovery-01.md). The test still saw the 404 in 5 of 5 runs, and the change was not kept: writes do not wait for `HasServed` either.

A fix must make a new shard refuse writes until its first watermark is committed. That delays every first start and makes it depend on one more control commit, and it was not tried.
