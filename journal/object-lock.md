# Object lock

## Problem

An owner's key could remove every version from both clusters at once. [Object lock](../docs/object-lock.md) must prevent that across a failover too, where one cluster can
acknowledge a lock while the other acknowledges the removal of the same version. It may add no merge rule, and must cost other buckets nothing.

## Design

A merge enforces nothing: the higher version wins, as everywhere. Instead the removal of a version and each edit of its lock apply only where that version is settled.
They then form one sequence, each step of which was checked against all earlier ones.

| Decision | Alternative | Why not |
|---|---|---|
| Refuse while the version is unsettled | Merge by the longer retention, and let a lock defeat a removal | A new merge rule. An acknowledged removal would be undone, after its body may have been freed |
| Two registers that belong to the content, encoded only where they are set | Six registers in every record | Outcomes, drain results and the feed pack four registers into fixed fields, and every record would grow |
| | Store the lock among the headers | The key edit of a self-copy writes the headers of other versions |
| | A record of its own | An upload and its lock could arrive apart |
| Enable in two steps; the first has every restriction and accepts no lock | One step, then wait | A lock could be acknowledged before an earlier purge had shipped, or before the standby knew that it must refuse purges |
| A new bucket needs one step and one cluster | Two steps | It has no earlier write, and a forced failover that misses it cannot write to it |
| A retention ends by the time that a majority of the voters has reached | The corrected date of the write | That trusts a node's clock within 5 minutes |

The alternatives were rejected by reasoning, and not built.

## What failed

- **Evidence for the whole key does not exist.** The first version took it from a read of an ID that no version has, as strict buckets do. That settles the current version, while a noncurrent one may
  still await its body. The search found `upload-deferred-held failover pull upload-deferred-held remove#2`, which removed a held version. The gateway now reads the version itself, and then names it in the write.
- **A reachable control state does not show a working link.** Enabling first checked only that every node answers. With the link between the clusters cut they do, through the witness, so the request passed
  its irreversible step and failed afterwards. It now also waits for the bucket's writes before that step.

## Evidence

`TestLockSearch` compares both clusters with a single store after every step. Its histories mix locks, removals, self-copies, purges, lifecycle rules and enabling with up to two failovers, of which the first may be forced.

| Run | Histories | Violations |
|---|---|---|
| Every history within the default bounds | 4,326 | 0 |
| `-search.writes 5 -search.epoch-writes 3 -search.failovers 2 -search.events 3 -search.sample 700` | 53,963 | 0 |
| A key with 70 versions, which exceed one unit: 4 writes, 2 failovers, 2 events, sample 60 | 429 | 0 |

It catches each of the seven planted defects in `test/defects/lock_test.go`. It does not cover write-offs, restores, or a forced failover from old disks.

A record without a lock is encoded as before. Each write's log entry grows by one byte. `BenchmarkApply/merge`, on a busy machine, took 4.1 to 5.0 µs of processor time per change with object lock
in the code and 4.3 to 6.4 without (six alternating runs each). Three earlier runs each gave 4.4 to 4.5 against 3.8 to 4.2. The difference is within the noise, and allocations are unchanged.
