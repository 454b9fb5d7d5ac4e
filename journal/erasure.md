# Erasing within a deadline

## Problem

Only `compact` erased anything, and its test searched for plaintext. It could not have found a body's key, or a name in a compressed
sstable. Reading the formats showed where a deleted object stayed even after `compact`:

| Location | Why |
|---|---|
| The pack's manifest | A pack under 5% dead is never rewritten |
| The first page of the dirty list and of the tombstone queue | A page is deleted only when all 16 entries are consumed |
| Pebble's manifest | It logs the first and last key of every sstable, and was replaced at 128 MB |
| Pebble's lowest level | A manual compaction can move an sstable there with its deletions, and skips one that kept values for a snapshot |
| The witness | `compact` skipped it, so it kept the unencrypted secrets of 1.0.0 |

## Names in manifests

The costs are calculated for a million deletes a day, each in another pack, on 40 nodes. Only the last option was built.

| Option | Cost per node and day | Verdict |
|---|---|---|
| Rewrite every pack with a delete | 2.4 TB written | Too much |
| Hashes in place of names | None | A hash cannot find its row |
| Forget the manifest's key | None now | Reclaiming must then scan the index for almost every pack |
| Keep the trimmed manifest in the index | A second copy of most names on the SSD | The index is the scarce resource |
| Store the trimmed manifest as a body in another pack | 0.9 GB written, 11 million lookups | Chosen |

A trimmed manifest is then reclaimed and repaired like any body. The other cluster has no copy of it, so if its pack is lost, the
pack that it described is reclaimed by one scan.

## The index

A key per day or per sstable would not help: live rows would have to be re-encrypted, which is the same rewrite. So each node merges its
levels, in steps of 512 MiB. Erasing 5,016 scattered rows from an index of 5 million rows and 1.05 GB wrote 1.05 GB, and took 8.4 CPU seconds
and 32 s, on a memory file system of a saturated machine. That extrapolates to 9 CPU minutes and 35 minutes for 65 GB.

Pebble has no call that replaces its manifest. With `MaxManifestFileSize` at 1 it does so after about as many edits as it has sstables,
so the pass ingests sstables of one key until the old manifests are gone.

## Schedule

Shards and nodes keep their own schedules, with their last start in their own state, so restarts and elections do not postpone them. A node
reports the oldest shard erasure that it had applied when its pass began. A lagging replica therefore shows as overdue.
