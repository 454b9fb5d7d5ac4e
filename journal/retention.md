# Retaining superseded changes, and listing a drain

`aws s3 mv` on a new primary copies stale content and deletes the key, which supersedes an acknowledged upload for good. The
drain report named only the first 1,000 superseded keys of each shard, and no applied one. Both had to be fixed without slowing
a drain of 20 million changes.

## The list

A row per drained key, or the keys in the acknowledgement, would write every key again on three replicas. The keys are already
on disk, in the pages of the dirty list. So an acknowledgement carries one result byte per entry, and once the entry's epoch has
ended the shard stores those bytes and skips deleting the pages. A deferred entry's page can be gone by then, so its key is stored.

Two gaps had to be closed. A restarted primary could acknowledge entries before it had logged the new epoch, so they looked like
steady replication: each reply of the peer now carries its epoch. And a change of epoch 3 could coalesce into an entry of epoch
1, and so be missing from its own list: each epoch now gets its own entry.

## The copies

Pointing two rows at one body would have needed reference counts in the log's compaction and in packs. Instead a retained row has
no body while the object's row has the same content. A flag there makes it hand the body over when the content is replaced.

Either direction can ship first. Retaining only on the answer *superseded* misses the merge that has already overwritten the
record. Retaining only in the merge misses the entry that was acknowledged before. So both retain.

## Cost

`go test ./internal/shard -bench Acknowledge -benchtime 200000x`, three runs on a busy 32-core machine, with rows in memory:

| Applying an acknowledgement | Per entry |
|---|---|
| Steady replication, which deletes the pages | 86 to 145 ns |
| A drain, which keeps them | 67 to 75 ns |
| A drain in which every entry is superseded and retained | 3.7 to 4.0 µs |

The last figure was 10 µs when each superseded entry read its page again and looked for a retained row that could not exist.
