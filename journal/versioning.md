# Object versions are independent records

**Problem.** A versioned bucket must keep an unshipped upload beneath the new primary's, and cost an unversioned bucket nothing.

**Options.** Only the third was built.

1. Keep the current version in the key's record, and move the previous one aside on each write. Two clusters then move different
   records aside, and a merge would have to undo that. Bodies would also change rows, which the packs' manifests name.
2. One record per version, and a derived row that points to the current one. Reads stay point lookups, but merges, sweeps, restores
   and rebuilds must all maintain the pointer, and objects from before versioning have none.
3. One record per version, named by its inverted version, with the existing record as the null version. The current version is the first
   visible one. Replication, packing, collection, restore and rebuild needed no change.

**Cost.** Finding the current version opens an iterator on a snapshot. `BenchmarkVersionedKey`, on a busy machine:

| In the shard | Unversioned | 1 version | 100,000 versions |
|---|---|---|---|
| Read | 2 µs | 47 to 112 µs | 43 to 52 µs |
| Open a listing and pass the key | | 91 µs | 46 to 60 µs |

A put takes 10 µs unversioned and 49 µs versioned, because its date must follow the current version's. Half of a read is point
lookups in the snapshot, which bypass the row cache and the key filter. [Version summaries](version-summaries.md) have since added option 2.

Through HTTP, on 2 x 3 nodes of one busy machine (medians of three runs), the key with 100,000 versions took 0.67 to 0.76 ms to read
and 1.5 to 1.7 ms to list. A key with one version took 1.0 to 1.2 ms and 1.5 to 1.7 ms.

**Edits.** Binding every edit to the version that it found is the obvious rule, but then an unshipped public upload drains in above a
"make private". So an edit without a version ID is also stored per key. It applies to all versions between the one that it found and
itself, not only the highest: neither cluster knows which is the highest until the drain has ended.

**What failed.** A page that ended in a common prefix gave `null` as its version marker. With an object named like the prefix, the next
page resumed inside that object and returned the prefix again, forever.

**A delete overtook an upload.** "Upload, then delete the previous version" made the standby answer 404 until the body arrived, because
deletes ship ahead of bodies. Holding each delete until all earlier changes have shipped would put it behind any video in the shard. Instead
the tombstone names the sender's current version. The receiver refuses it only if it would make another version current there, and the sender
then ships its current version and the deletes in between first. A pull of one version by its ID skips this check.

**Dates.** Deleting the current version brings back an earlier date, and two clusters can date two versions in the same second. Each gave a
wrong 304. Raising a version's date would falsify the history that lifecycle rules and rclone read. So in a versioned bucket a later date
validates only if it is in the future, and no date validates a version that was written within a minute of a failover.
