# lead4-compact-full: `compact` fails on a cluster with full pack disks

- Class: PROMISE
- State: fixed
- Found by: a review of the handling of full disks
- Test: `TestCompactErasesWhileThePackDisksAreFull`, `TestCompactWaitsForSpaceToRewriteAPack` (test/simulation)
- Cost: if no rewrite fits, `compact` fails after 30 s instead of at once. Status 0 no longer means that the log holds no bodies

On 2 x 3 nodes that uploads had filled, `compact` exited with 1 and `too few nodes have room on their pack disks`, both before and after a purge of half the objects, in 2 of 2 runs.
So the operator could neither free the space at once nor learn that the erasure was complete. Nothing was lost.

The command required that every live body of the log fit into packs, which neither reclaiming nor erasure needs. It also gave up at the first rewrite that lacked room,
although all shards share the reserve and the packs that they replace are deleted a little later.

Bodies that do not fit now stay in the log, and a shard repeats its rewrites until its packs have not shrunk for 30 s. In the same runs, all four commands exited with 0 and left no dead bytes.
