# The S3 front end

## Problem

The budget is 300 µs of CPU per write over both clusters, and the front end runs once for every request. No Go library stores
object ACLs, so the protocol layer is ours. That left three choices: the HTTP server, the XML codec and the cost of signatures.

## fasthttp against net/http

The program in commit 0c8f9b6 serves a signed PUT on each library with the same `auth` package: signature, payload SHA-256, MD5
and seven response headers. It used 64 closed-loop connections and a server process with GOMAXPROCS=2. The figures are the server's
user and system time per request in three alternating runs, on a busy 32-core VM, which inflates all of them.

| Body | fasthttp | net/http |
|---|---|---|
| 1 KiB | 30.4, 32.9, 32.7 µs | 48.7, 49.2, 48.6 µs |
| 128 KiB | 374, 363, 375 µs | 390, 389, 398 µs |

fasthttp saves about 17 µs a request, which is 6% of the budget and a core at 60,000 requests a second. At 128 KiB the two hashes
dominate and the library hardly matters. We took fasthttp. It costs HTTP/2, and these defaults had to be undone:

| fasthttp 1.80 | Consequence | What we do |
|---|---|---|
| `URI.Path` collapses `//` and `..` and drops a `#` fragment | Another key, or an overwrite in place of a subresource | Parse the raw target |
| A streamed body that ends early returns plain `io.EOF` | A truncated object | Count the bytes |
| Multipart forms are parsed before the handler | Uploads go to temporary files before authentication | Turned off |
| It sends `100 Continue` before the handler | Refused clients upload their whole body | `ExpectHandler` authenticates and checks the lease |
| Turning off header normalization also hides a lower-case `expect` | Such clients wait | Turned off for responses only |
| Timeouts cover a whole request or response | Either large objects fail or stalled clients stay | A timeout for each 64 KiB |
| It closes a socket that has unread data | The reset can destroy the error response | Half-close, then discard for 2 s |
| An accept error such as EMFILE ends `Serve`, and a panic ends the process | An outage | The listener backs off; dispatch recovers |
| Its log quotes request lines | Presigned URLs in logs | Its logger is discarded |

## XML and signatures

`encoding/xml` cannot carry control characters, which are legal in keys, so `s3xml` is a small parser and writer of our own. It was
chosen for that reason and not timed against the standard one. A fuzz test compares the two wherever both accept a document.

Verifying a Version 4 signature takes 1.8 µs and no allocation (`BenchmarkAuthenticate`). The cache holds keyed HMACs, is indexed by
the secret, and is filled only after a signature has verified. Version 2 is there because boto3 and s3cmd presign with it by default.

## Where the time goes

A 12 s profile of three primary nodes under `bench steady --nodes 3 --rate 5000 --body-size 1024`, on the same busy VM:

| Part | Share of the primary's CPU |
|---|---|
| Connection goroutines, in all | 28% |
| of which socket system calls | 7.0% |
| of which the gateway and its call to the shard | about 6% |
| of which signatures | 2.6% |
| of which splitting the request head | 1.8% |
| of which parsing XML | 0.2% |

The wrong guess was that the microbenchmark predicts the cost. A signature takes about 9 µs here, five times as long. The profile is
flat: after the system calls, the largest entries are short copies and comparisons, which suggests cache misses between requests.
Package `s3` makes between one and two allocations per request. No single change promised more than about 1% of a node's CPU, which
was below the noise of the machine, so none was made.

## Large objects

`go test -tags long ./test/protocol -run LargeObject -v -object-size 5368709120` sends one object through three nodes, with the link to
the standby cut, and reads it back. One run, on the same VM:

| Object | Upload | Download | Peak memory of the three nodes |
|---|---|---|---|
| 320 MiB | 2.0 s | 0.4 s | 172, 185 and 138 MiB |
| 5 GiB | 19.7 s | 4.9 s | 179, 203 and 152 MiB |

## What the tests found

- **Refusing unknown `x-amz-*` headers has a price.** aws-cli 2.36 sends `x-amz-object-annotation-directive` with a plain copy, and
  got 501. We kept the allow-list, because ignoring an unknown header can mean ignoring encryption or a condition. A new client
  release may need a new entry, and the interoperability suite is what shows it.
- **Readers could exhaust another node.** With 600 stalled readers of a 1 MiB object and 200 of a 16 MiB one, a node that served no
  client reached 1,903 MiB. The gateway charged a body to its budget only after it had arrived, so replies queued in the shard's
  leader without limit. Limiting inline bodies in flight to 16 MiB brought that node to 674 MiB, and limiting chunks too to 323 MiB.
- **The gateway of those clients peaks at about 790 MiB.** The test first demanded 512 MiB there. That figure belongs to a normal
  load: the budgets for clients total 384 MiB, and the collector doubles live memory. The test was changed to allow 1 GiB, which was
  wrong: the [audit](audit.md) restored 512 MiB and fixed the node.
- **Reading before a self-copy cannot work on hot keys.** The response needs the ETag, and a read followed by a conditional edit would
  lose nearly every race at a thousand writes a second to one key. The shard now returns the ETag of an edit. This was reasoned, not measured.
