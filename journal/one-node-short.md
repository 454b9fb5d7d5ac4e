# Draining one node short

## Problem

A cluster loses power node by node, so two replicas of a shard commit after the third has stopped. If one of the two never returns, the other is not
[confirmed](replica-confirmation.md): its only peer missed writes, and cannot show that its disk was not rolled back. The shard had no leader and the epoch never drained.
The only way on was `shard restore --write-off`, which copies the shard again and ends the epoch as abandoned, although no write was lost.
`TestClusterThatLostPowerNodeByNodeDrainsOneNodeShort` (test/simulation) shows the wait before it runs the command.

## Options

| Option | Result |
|---|---|
| Continue by itself after a delay | The nodes see the same as after a rollback of the survivor to a recent snapshot, and that case would lose acknowledged writes without notice |
| `shard restore` without a write-off if the seed is not excluded | An exclusion can take effect without being recorded, so its absence is no proof. The restore also copies every record, and discards the third replica unchecked if it returns |
| Take `node remove` as the signal | A cluster of three cannot remove a node, and a removal says nothing about the other disks |
| `shard resume --without NODE` (chosen) | The operator vouches for the two disks. Every commit is on one of any two replicas, so an ordinary election finds it |

The command waives only the evidence against an undetected rollback. A disk that is empty, restored, or behind its watermark still waits. Nothing is stored: the waiver covers the running
processes, and once the lagging replica has caught up, later restarts need none.

On real processes, with three nodes under 150 writes a second, the two others ran for 2 s after the first was killed. All six shards then waited, for the 20 s of the test. The command returned after about 2 s,
the epoch was drained 0.6 s later, and the checker found no violation.
