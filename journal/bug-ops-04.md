# ops-04: watermarks that arrive late after a forced failover are never compared

- Class: LOSS
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestOldDisksThatReturnBeforeTheWitnessAreRejected`, `TestOldDisksThatReturnBeforeTheOnlyCurrentVoterAreRejected` (test/simulation)
- Cost: after a forced failover, the other cluster drains only once the witness and every node of the survivor have joined, on any disk, or are being removed

Only the witness had the last watermarks of the stopped primary. The primary returned on snapshots before the witness, and its epoch drained without 200 acknowledged objects.
Its current disks then counted as outdated, and `shard restore` deleted the objects without `--write-off`.

**Causes.** A node compares its disks with its watermarks once per start, and nothing made it wait for the missing ones. And a starting voter could read the watermarks of its replica
before that had applied its own log, so that it handed over old ones or none.

**Fix.** A forced failover lists the witness and the survivor's nodes that did not take part as `AwaitedNodes`. Each commits its watermarks in the new group before it adopts that group, so a crash loses none.
Until then the other cluster gets no watermarks, so its shards accept no proposal. It cannot be promoted or restored, and `status` reports `WatermarksMissing`. A voter waits for its replica to apply its log before it reads it.

A comparison after the fact was rejected: by then the old disks have shipped the end of the epoch, and the survivor has collected tombstones.
The variant with `control recover` is refused since [ops-06](bug-ops-06.md).
