# Transport: wake-ups, not bytes

## Problem

A write crosses about ten process boundaries, and has 300 µs of CPU for all of them. With 20 nodes per cluster, a
pair of nodes exchanges a few hundred messages a second. Most messages therefore travel alone and find their
receiver idle, so the cost that matters is that of one small message to a sleeping process.

No general RPC library was measured. The needs that decided for our own framing were handlers on the connection's
reader instead of a goroutine per call, and an error that proves that a request was not sent, on which S3's
`503` (no effect) against `500` (unknown outcome) rests.

## CPU per message

Six processes passed two 1 KiB tokens to random peers over loopback TLS, each hop through one worker goroutine.
The figure is the CPU time of all processes per hop, in three alternating runs on a 32-core KVM guest that also ran
other work (load average about 12).

| Variant | GOMAXPROCS=1 | Context switches | GOMAXPROCS=2 | Context switches |
|---|---|---|---|---|
| `net.Conn`, a writer goroutine per connection | 112, 97, 89 µs | 2.2 | 178, 186, 152 µs | 3.5 |
| Raw system calls (`internal/rawsocket`), kept | 54, 52, 44 µs | 0.8 | 100, 101, 98 µs | 1.9 |
| Raw system calls, written on the sender's goroutine | 55, 51, 47 µs | 0.8 | 95, 96, 106 µs | 1.9 |

The first profile was a surprise: encrypting and decrypting took under 4%, and the runtime's monitor thread took 25%,
plus 9% to wake it. Every ordinary system call after an idle period wakes that thread, which then polls in 20 µs sleeps.
On this guest each context switch cost 30 to 50 µs. Raw calls on the non-blocking socket avoid the wake-up.

Writing on the sender's goroutine was expected to save a wake-up and saved nothing measurable, probably because the
hand-over to the worker has already woken a thread. It also gives up coalescing, and needs a non-blocking path through
`crypto/tls`. It was a throwaway overlay and is not in the history.

The hot path arms no timer: one 100 ms ticker per process expires calls and detects failures. The price is that a
timeout fires up to 100 ms late.

In a profile of 2 x 20 nodes on a saturated machine, the transport's readers and writers took 20% of the servers'
CPU, handlers included, and one socket write carried 1.4 frames. What remains is mostly the kernel's TCP path, so the
next gain has to come from fewer messages.

## Send buffers

At first each connection kept its two queue buffers up to 2 MiB each, which is 320 MiB for 40 peers in both directions.
Buffers above 32 KiB now return to a pool. In `BenchmarkConcurrentEchoes` with 1 MiB payloads this also cut allocation
from 5.4 to 3.6 MB per call, and CPU from 8.0, 7.9 and 8.2 s to 6.4, 6.2 and 5.8 s per 1,000 calls, on a loaded machine.

## Failure detection

Periodic pings would cost an idle node 400 connections' worth of wake-ups. Instead only a dialer with traffic in flight
expects bytes, and the acceptor acknowledges from its ticker. An idle connection sends nothing.

| Silence | Action |
|---|---|
| 0.5 s | Control traffic between the clusters goes through the witness; the connection stays open |
| 1 s without a handshake | Queued requests fail as not sent, and new ones fail at once |
| 2.5 s | The connection is closed |
| 15 s | The same, for replication between the clusters |

A connection from a peer cancels the backoff towards it, so a restarted cluster is reached at once.

What failed:

- "Sent in this tick" and "received in this tick" flags lost the order of the two. A message that followed a reply
  within one tick started no silence count, and the relay test missed its first call. Every socket read now clears a
  flag that every request sets.
- One timeout for all lanes. On separate machines with a saturated, capped link, offers' connections were closed as
  silent although their peers ran, which discards their queues and restarts the congestion window. The 15 s timeout
  is tested against a simulated 10 s stall; that run on separate machines was not repeated with it.
