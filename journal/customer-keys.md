# Customer-provided keys

## Problem

SSE-C must encrypt before the log, with a key that no node keeps. Replication, packing, pulls, `verify`, `restore` and `drain undo` must then work without that key.
Objects without SSE-C must not pay for it.

## Decisions

The options were compared by reading the code. Only the chosen ones were built and measured.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the envelope? | In the content register, as a trailing element that the record's codec omits | Among the headers: a header edit on the new primary would put its envelope on the bytes that drain in. A field of `Content`'s own tuple costs each record a byte |
| What is `Content.Size`? | The stored size. The plaintext's follows from the sizes of the parts | The plaintext's size: every storage and replication path would need the conversion, and a missed one loses bytes. Now listings, the feed, usage, lifecycle filters and `inspect` convert |
| What is the ETag? | The MD5 of the ciphertext, so a restoration without the key keeps it | A keyed hash of the plaintext: a record lacks its parts' MD5s, so a restored multipart object would get another ETag, which `drain undo` compares |
| Are checksums stored as they are? | No, they are sealed | A SHA-256 confirms a guess of the body, and the CRC32 that boto3 always sends reveals a body of four bytes |
| Is there a wrapped object key? | No, HKDF derives the keys | Wrapping would allow a rotation without a copy. That is a content write in any case, because the envelope belongs to that register |
| Who refuses a self-copy without the key? | The shard, if the edit has not observed the record | The gateway: it would need a read before every header edit |
| Which objects report `AES256`? | All without an envelope, once the deployment is encrypted | A flag for each record would say nothing, because encryption at rest covers them all |

The first version of the shard's refusal was only in `writeEdit`. An edit whose target is derived, in a suspended bucket during an outage, does not pass through that function.

## Cost

`go test ./test/protocol -run '^$' -bench CustomerKey`: one request at a time over HTTPS, three nodes a cluster on 7 cores of a busy machine, data in tmpfs.
Three alternating runs, of 3,000 small or 6 large requests each. Times are milliseconds. CPU is that of the primary's three nodes, idle work included.

| Request | Time without | Time with SSE-C | CPU without | CPU with SSE-C |
|---|---|---|---|---|
| PUT 4 KiB | 1.06, 1.20, 1.25 | 1.12, 1.10, 1.16 | 1.43, 1.58, 1.51 | 1.48, 1.35, 1.39 |
| GET 4 KiB | 0.68, 0.58, 0.53 | 0.66, 0.68, 0.63 | 0.58, 0.46, 0.40 | 0.56, 0.55, 0.45 |
| PUT 64 MiB | 294, 265, 260 | 277, 247, 263 | 895, 833, 803 | 908, 778, 825 |
| GET 64 MiB | 100, 92, 107 | 127, 114, 111 | 162, 153, 152 | 197, 173, 162 |

Only the large GET differs by more than the noise: its median is 14% longer, because one goroutine decrypts and then writes to TLS. An upload computes one MD5 either way, unless it has `Content-MD5`.

Before the change, the small PUT took 1.28, 1.12 and 1.04 ms, and the small GET 0.59, 0.61 and 0.55 ms. The runs cannot resolve a difference below about 10%.
A request without SSE-C gains one scan of its header names and, in an encrypted deployment, one response header. Its record has the same bytes.
