# Moving a bucket in while its users write

## The problem

From MinIO, `mc mirror` and rclone lost old versions, dates and multipart ETags. A backfill with `If-None-Match: *` brought back a key that a user had deleted, and
during an outage it replaced a user's unshipped edit. A client cannot see tombstones or unsettled keys, so the condition has to be the shard's.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a key's versions are stored | In one command, if the key is settled and has no row. It limits a key to 1,000 versions | One write per version. A user's write between two would leave half a history, and a read would see an old version as current |
| How deletes are remembered | The tombstone stays, and its queue entry moves to a row of its own. A rebuild copies tombstones, so it needs no new rule | Holding back the stable version stops the erasure of every bucket for weeks. A local marker row is lost in a rebuild |
| A standby whose catalog lacks the import | It collects nothing while the shard has seen a later catalog revision | |
| A delayed import after the closing | The collection carries the revision of the closing, and the shard refuses older imports | |
| A forced failover that missed the opening | The import ends | Merging it. The new primary has collected its tombstones |
| The report | Derived from the source's listing and a flag in each version, so copy, comparison and report are one function | A stored log of version IDs, which would need its own replication and erasure |
| The source's client | minio-go's signer over `net/http` | Its `Client` can neither resume a listing of versions at a key nor read a version's ACL |

## Measurements

All on one machine with a load of over 100 from other work, so only ratios count. MinIO 2025-01-20 and the data were on tmpfs. Both clusters of 3 nodes, and rclone, shared 7 cores.

19,599 objects of 1 KiB, alternately, in seconds. rclone had `--transfers 128 --checkers 128 --no-check-dest --s3-no-head --s3-no-check-bucket --use-server-modtime --fast-list --s3-disable-checksum`.

| The import's commands | `rclone copy` | Copy | Copy and comparison |
|---|---|---|---|
| Proposed like users' writes | 10.1, 10.4, 10.5 | 8.2, 7.5, 8.1 | 10.3, 9.5, 10.2 |
| In the scheduler's drain class | 9.6, 8.5, 8.5 | 4.4, 4.2, 4.5 | 5.5, 6.3, 5.5 |

The first design had RPC methods of its own so that the scheduler would not count it as a user. But followers count every ordinary proposal as a user's, so the import yielded to itself.

Four clients that upload 1 KiB in a closed loop, on the same 7 cores:

| The import's commands | Idle: p50, p99 in ms | During the copy |
|---|---|---|
| Proposed like users' writes | 2.3, 7.5; 2.2, 7.9 | 5.4, 15.8; 4.6, 23.8 |
| In the drain class | 1.9, 7.2; 1.8, 6.1 | 4.3, 11.6; 4.2, 13.9 |

The second run misses the gate of 5 ms more at p99. Users lose about half of their rate there, because the import's downloads and the standby's merges take the same processors, and only its concurrency follows the scheduler.

`TestImportUnderLoadAndFaults` with 300,000 keys from MinIO (333,015 versions and delete markers, 15 multipart objects) passed through a node kill, a cut link, a failover and a failback,
once with each design. Users changed 32,387 and 24,093 keys. The copy took 197 and 102 s, and the comparison 28 and 26 s.

It also passed with a million keys at b107f8ee: 1,110,050 versions and delete markers, 50 multipart objects and 1.4 GB. Eight users changed 126,944 keys meanwhile.
MinIO, both clusters and the users shared six cores. The copy took 633 s, with the node kill, the cut link, the failover and the failback, and the comparison 191 s. No key failed.
The test then compared, on both clusters, the listed history of every key that no user had changed, and read every changed key and about 2,000 others.
An earlier attempt on twelve cores had copied every key after 531 s, and ended at a test timeout that was too short for the comparison.

```sh
go test ./test/migration -timeout 40m -run TestImportUnderLoadAndFaults -key-count 1000000 -source-endpoint http://127.0.0.1:9000 -source-key ID:SECRET
```

## An import without progress

The control state keeps the time at which the checkpoint last advanced, and the diagnosis compares it with the present. A flag that the coordinator sets would miss a coordinator that cannot start.
The last error alone would fire for a source that merely throttles. One large object also holds the checkpoint, so an import without an error gets an hour before `ImportStalled`.

## What remains

- One node lists the source in order, which bounds the rate at that of one listing: 11,000 to 18,000 keys/s from this MinIO.
- Each key costs a read and a command. Batching the commands of a shard would save most of the processor time.
- Chunks of large bodies are staged in the users' class.
- A batch with an unsettled key stops the checkpoint, and soon the import, until the drain settles it.
