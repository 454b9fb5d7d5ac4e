# Full disks

## Problem

The reserve was one threshold, and only uploads respected it. On a 600 MiB disk it was 30 MiB, while a segment preallocated 64 MiB and
a compaction cycle copied up to 128 MiB. Tag edits were never refused. ENOSPC stopped the node, and its next start needed space too.

## Decision

The reserve is graded (docs/disk-faults.md), and segments, checkpoints and compaction budgets are sized from it.

| Option for small uploads on a full disk | Result |
|---|---|
| A second threshold for uploads under a fixed size | Rejected on paper. A store that was filled with small objects has used that up too |
| An allowance that refills with time | Rejected on paper. Any steady writer takes it before the backup tool does |
| A size limit that halves as the reserve shrinks | Chosen. Only writes of about a lock's size can use up the room for a lock |

Punching holes in dead ranges would free space without copying. It was not built, because the simulated file system could not test it.

A ballast as large as the reserve would also protect compaction from other programs, but would take 2 GiB for each of a development cluster's 41
nodes. It is 8 MiB: enough to start, elect leaders and delete.

## What failed

- Followers first reported their level in a heartbeat field that the read lease already used, which disabled the lease. Its tests caught that.
- The log and the flush each got their own retry loop for ENOSPC, and Pebble's manifest and the control configuration had none. They now share one wrapper of the file system.
