# lead6-first-seconds: A primary that loses every disk directly after its first start serves an empty store

- Class: WRONG
- State: fixed
- Found by: an independent test of recovery
- Test: `TestPrimaryWipedBeforeItsFirstWatermarkServesNoEmptyStore` (test/simulation)
- Cost: the first upload of a new deployment takes 0.13 to 0.56 s instead of 0.04 to 0.08 s; the control leader looks up three watermarks per shard, twice in each renewal

On 2 x 3 nodes, 50 objects were uploaded and shipped directly after the first start, and every node of the primary then restarted on empty disks.
With the disks lost 0.3 s after the start, the primary answered 404 for 16 of 16 objects that the standby served intact, and all nodes counted as healthy.

**Cause.** Only a [watermark](../docs/replicas.md) tells empty replicas from a new group. Nodes report theirs every 0.25 s and the control leader committed them once a second, but a new shard accepted writes at once.

**Fix.** The answer to each renewal lists the shards of the node's cluster for which fewer than two replicas have a committed watermark. Their leaders refuse users' writes, which the gateway repeats as it does during an election, and `status` does not count them as up yet.
One watermark would not suffice, because the other two replicas could form a new group. The control leader commits a first watermark as soon as it is reported.
A replica that started before the control group reports none until a further entry, so the leader of a listed shard appends an empty one after each renewal.

The list is empty below cluster version 3 and after a forced failover or `control recover`, and it omits rebuilt and restored shards. Those therefore never wait, and gain no protection from this rule.
A standby's answers to offers [wait in the same way](bug-fix28-03.md).

**What failed.** Giving every starting node the lowest watermark once `HasServed` is set changed nothing, because writes do not wait for `HasServed`.
The first form of the fix counted any watermark. A replica also reports the initial entry, which an empty disk has too.
The second also refused background commands, and `status` counted a waiting shard as up. Five existing tests then failed, because their first writes waited or overtook the shard's first copy.

**Result.** On real processes the primary was killed 0.1, 0.3 and 0.6 s after the first acknowledged upload, and wiped. Before the fix, one run at each delay answered 404 for every object that was read.
With it, three runs at each delay answered only 503 and `status` reported `DisksOutdated`. No upload failed before the kill.
