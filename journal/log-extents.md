# The extents of a log segment

## Problem

In a system-wide profile of the default failback, `ext4_sync_file` took 6.9 core-seconds of the drain. Of those, 1.1 were in `mmb_sync`, which writes and awaits a file's extent block.
[Preallocating in two steps](segment-log.md) was meant to keep a segment's extents within its inode, which holds four.

Encryption had undone that. The header was written and synced before the first preallocation, so it took an extent of its own. In a running benchmark, 28 of 40 sampled segments had an extent block.

## Change

The first preallocation precedes the header and includes it. A segment that follows a full one is allocated at once. An idle node still reserves a sixteenth.

Four logs on ext4 without a journal, 500 commits of 24 kB each, in segments of 16 MiB. The runs alternated on a busy machine.

| | Before | After |
|---|---|---|
| Segments with an extent block, of 4 | 3, 1, 2 | 0, 0, 0 |
| CPU time of a commit, µs | 289, 250, 259 | 225, 261, 219 |
| Context switches of a commit | 6.6, 5.6, 6.1 | 5.1, 5.5, 5.2 |
| Duration of a commit, ms | 1.34, 1.09, 1.04 | 0.73, 1.01, 1.00 |

A first experiment with one log showed no extent block, because its allocations were adjacent. Fragmented free space can still exceed four extents. `TestSegmentAfterAFullOneHasOneAllocation` checks the calls.

## What remains

A commit still waits three times: for its data, for the inode, and for the disk's flush. It also rewrites its first page. Only writes over written blocks avoid the inode, and none of these was built:

| Option | Finding |
|---|---|
| Writing zeros ahead | It doubles the log's bytes, and the disk's bytes limit the drain |
| `FALLOC_FL_WRITE_ZEROES` | This virtual disk reports no support for writing zeros |
| Recycling segments | A log that holds a backlog only grows. An encrypted file also cannot be overwritten |
