# The cost of a key's history in a merge

## Problem

A shard applies one command at a time, so a slow merge delays all of its writes. With thousands of versions or key edits of one key, that was up to 0.9 s
([key-edits](key-edits.md), [audit](audit.md)). `BenchmarkDrainHotKey` reproduces it with 3,000 writes in each cluster and units of 128 due records.

## Changes

None changes a format or the effect of a command. They were timed only together. The shares are from one profile of all six workloads.

| Cost | Share | Replacement |
|---|---|---|
| To report its superseded registers, each offer read every version that followed the key edits, twice | 43% | The scan starts at the latest edit, and seeks past later self-copies |
| Each version evaluated every ACL edit and every self-copy | 39% | A segment tree holds the targets and the common grants of each range of edits |
| Each self-copy evaluated every version and every earlier edit | 4% | The same tree, and a binary search |
| Each edit searched the history for its target, and each pending offer searched the other offers | Less | One pass, and maps |

A list of the restricting edits for each distinct ACL was rejected without being built. It is quadratic if every edit has its own grants.

## Result

Three alternating runs on a busy machine.

| Old primary | New primary | Longest merge, ms | All merges, s |
|---|---|---|---|
| Uploads | Uploads | 802–956 → 20–25 | 11.9–17.8 → 0.3–0.5 |
| Markers and uploads | Markers | 340–390 → 21–23 | 12.1–13.9 → 0.6–0.7 |
| Uploads | Tag edits | 57–68 → 28–38 | 0.9–1.0 → 0.5–0.7 |
| Uploads | ACL edits | 1,291–1,584 → 36–39 | 16.3–17.3 → 0.7 |
| Uploads | Self-copies | 1,920–2,163 → 63–70 | 34.4–35.4 → 1.0–1.3 |
| Uploads and their removals | Tag edits | 111–151 → 17–23 | 1.4–1.5 → 0.3–0.4 |

`TestMergeScansAHotKeyOncePerUnit` counts the rows that iterators read. Before, a unit of 48 offers read 29,374, against a limit of 3,807.

To compare effects, we recorded 684,329 commands from the [key search](key-search.md) and from random histories, and replayed them in both builds.
Each wrote the same rows and had the same result. The first 538,608 missed a planted defect in self-copies of a removed null version.
The rest were added for that case, and caught it and a second one.

## What the benchmark missed

Real nodes still delayed writes by seconds. A profile showed the new primary's sender: each deferred key edit read its own unit of up to 256 KiB of edits,
and those concurrent reads starved the goroutine that applies the log. Now the content pipeline reads one unit of an object at a time.

Both clusters of three nodes, with one shard, shared four cores of a busy machine with the client. The key had 200 unshipped versions, and 3,000 tag edits
and 1,000 uploads on the new primary. One writer uploaded other keys. The first two runs used a disk, and the others tmpfs, so they compare only roughly.

| Build | Until all versions were listed, s | Longest write, s |
|---|---|---|
| Before | 22.3 | 3.8 |
| With the changes above | 11.0, 27.6 | 1.5, 4.1 |
| And one read at a time | 6.4, 6.3 | 0.6, 0.5 |

In the last two runs, every write over 0.15 s fell in the first 1.2 s, while the old primary's nodes started. We did not isolate that cause.

## What remains

Each unit still reads all key edits and unstable versions of its key once. So the longest merge grows linearly with the history, and a drain of one body per unit quadratically.
Each deferred key edit is still offered with its own unit, even after another unit has carried it.
Each self-copy also visits every snapshot edit, and each replaced implicit marker searches the history.

Settling only what a unit changes needs a new format: key edits ordered by version instead of by found version, with their targets stored. Coalescing consecutive
edits of one register, or sending several bodies in a unit, would change what the clusters exchange. None of these was built.
