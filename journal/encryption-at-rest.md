# Encryption at rest

A search of a node's disk found names, metadata and fresh bodies. Only packs were encrypted, and their keys were in the index. The limits for a fix: 5% of a write's CPU time and of the
drain's rate, no longer restart, no reused nonce, and the same detection of torn and damaged records.

## Options

Only the chosen option was built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| An AEAD for each log record, sstable block and control file | Three mechanisms. Pebble has no hook for blocks, a body is read as a slice of a record, and a damaged body would cost its whole entry |
| An AEAD for each page, in a file system layer | Every group commit would rewrite the last page, so a torn write could destroy acknowledged records |
| XTS or CBC for each sector | The same rewrite, and XTS is not in the standard library |
| **AES-CTR in a file system layer, with a random key for each file** | Offsets, checksums and partial reads stay as they are. It authenticates nothing, and no offset may be written twice |

## What counter mode needed

| Problem | Solution |
|---|---|
| A start overwrites a torn tail with an end record, and a restored disk does so where the original has data | That record is stored in plaintext. Copying the segment instead would add up to 64 MiB of writes to each start |
| A torn write is recognized by a sector of zeros, which decrypts to noise | The scan looks for zeros in the stored bytes. A body of zeros no longer resembles one |
| The catalog was appended to after its committed prefix, over whatever a crash had left | It continues in a new file. The first version rewrote it after each start, which for 150,000 buckets would delay the start and need free space |
| A nonce in one header would let one bad page destroy a segment | Two pages hold the header |
| Opening a segment now reads its header, which happened under a mutex that the writer needs | The file is opened outside it |
| A key file of its own could be lost or be out of step | The data keys are in `identity.json`, whose format version also keeps earlier releases from salvaging what they cannot read |
| Deleting a data key needs proof that no file uses it, while files are renamed | None is deleted. Each takes 40 bytes |

Conversion is a rotation from no key, and both reuse the erasure pass. Copying each file instead would have doubled the index's space until Pebble closed the originals.
That pass knows only the log and the index. The audit outbox was added at the same time, and kept a rotation from ending until it joined the control files' rewrite.

## Cost

AES-256-CTR runs at 5.3 GB/s on this AMD EPYC, and each call costs another 0.45 µs (`go test ./internal/storage/encryptedfs -run xxx -bench Cipher`).

| Measurement | Plaintext | Encrypted |
|---|---|---|
| CPU per write of 4 KiB, `bench steady --nodes 8 --rate 30000 --duration 10s --hot-keys 50000`, alternating on 32 cores | 483, 472 µs | 492, 488 µs |
| Two earlier pairs of that series, while the host withheld the processors for much of the time | 518, 474 µs | 362 (overloaded), 492 µs |
| The cipher's share of the nodes' CPU profiles on 2 x 3 nodes, 4 KiB; `--real-sizes` | | 1.3%; 2.3% |
| Drain, `bench failback --nodes 3 --backlog 120000 --body-size 4096 --rate 2000 --baseline 1s --concurrency 256`, alternating on 7 cores of a busy machine, in tmpfs | 1.71, 2.08, 2.08, 1.89 s | 1.58, 1.78, 1.50, 1.73 s |
| The restart in those runs | 0.55, 0.69, 0.85, 0.89 s | 0.64, 0.60, 0.51, 0.59 s |

The plaintext build has the earlier scanner. These drains show no loss, but are too short and noisy to resolve 5%. A larger series ended without results, because its timeout was too short.

`BenchmarkRestart` in `internal/storage/segmentlog` opens and replays 120 MiB of 4,400-byte entries from the page cache:

| Scanner | Plaintext | Encrypted |
|---|---|---|
| One moving window, decrypted on demand; busy machine | 50, 44, 43 ms | 106, 101, 102 ms |
| **Six chunks read and decrypted ahead**; busy machine | 37, 38, 37 ms | 55, 48, 48 ms |
| The same on a quiet machine | 33, 27 ms | 62, 62 ms |
| Sixteen chunks, started in groups; busy machine. No clear gain, so it was dropped | 36, 38, 32 ms | 52, 62, 47 ms |

So reading ahead recovers most of the added time on a busy machine, but a replay of two segments still takes 5 to 35 ms longer than in plaintext. On the quiet machine the difference equals the
serial decryption time, which suggests that idle processors wake too late for work of 70 µs. Workers that stay busy across a whole segment are the next thing to try.
