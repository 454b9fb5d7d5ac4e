# Clearing the dirty list by cursor

## Problem

The straightforward design clears each object's dirty flag when its offer is acknowledged, unless the object changed in between. That is a read, a write
and a delete in the index, on three replicas, for every shipped object. An index operation cost 5 to 10 µs in the first measurements of Pebble, so
clearing would have cost about as much as applying the write.

## Options

| Option | Index operations per shipped object and replica | Finding |
|---|---|---|
| Clear per object (commit 2747f86) | 3 as first estimated; 1 read as built | Correct. The sender needs about 40% more CPU in a drain, and the steady lag is 100 ms lower. |
| A log of changes, with a cursor | 0 | Grows with changes, not objects, during an outage. |
| A cursor, and move a changed object to the tail | 0, plus 1 per overwrite | Wrong. The cursor passes an upload that was never shipped, the stable version passes it too, and the peer then takes the missing record for a collected tombstone. |
| A cursor and a committed claim (kept) | 0 | See below. |

A plain cursor loses a change that lands between the read of a record and the acknowledgement. So the worker first commits a claim, and a write to a
claimed object adds a second entry. This has the same effect as moving the position to just after the version that was read. The next claim comes only
when the previous one is fully acknowledged, which bounds an object to two entries.

The costs: one round of added lag, and a backlog count that can include an object twice. Objects whose content must travel
are cleared individually, because they finish out of order and are large enough to pay for it.

The peer's shipped version stays in the leader's memory. Only a collection commits a stable version, so heartbeats cost no log write. A stable version
that is too low is always safe: the rule for missing records needs it only to cover what has been collected.

`internal/shard` tests this design against a sequential store, over a link that loses, repeats and reorders messages.

## The alternatives, measured

Two alternatives were built on commit 5618c9e. Each passes the tests of `internal/shard` and `internal/replication`, and six seeds of the simulation.

**Clear per object (2747f86).** There is no claim. The acknowledgement carries the version offered for each entry. Every replica reads the record,
and adds a new entry if the object has changed since. The first estimate was too high: a position below the head of the list already means clean, so an
unchanged record needs no write. A re-added entry can be older than those before it, so the shipped version needs a list of floors.

**Small bodies on request (ceaa345).** A batch is offered without bodies, and one second message repeats the offers that need them. Twice as many
batches are in flight, and the receiver judges and paces each object once. Bodies of the current epoch still travel with the offer, because nothing supersedes them.

```sh
epochstore bench failback --nodes 4 --concurrency 512 --backlog 200000 --rate 3000 --baseline 3s --seed N --json
```

113,000 objects with 1 KiB bodies, 3% superseded, seeds 1 to 3. The three builds ran at the same time on eight cores each, and rotated through the
sets of cores. They shared the disk with each other and with other work. A temporary patch counted each cluster's CPU and the request bytes that the
old primary sent. Its CPU includes its restart, and the new primary's includes the users' load. No run on this page had a violation, or a failed request
in its measured period.

| Round trip | Design | Drain, s | Old primary's CPU per object, µs | New primary's, µs | Write p99, ms | Read p99, ms | Sent, MB |
|---|---|---|---|---|---|---|---|
| 0 | Kept | 5.4, 4.5, 5.1 | 50, 40, 47 | 125, 98, 121 | 37, 31, 37 | 14, 13, 17 | 111 |
| 0 | Per object | 5.9, 5.6, 5.5 | 69, 70, 69 | 132, 129, 130 | 34, 62, 38 | 16, 36, 18 | 111 |
| 0 | On request | 4.9, 5.0, 5.0 | 47, 46, 47 | 115, 117, 117 | 56, 64, 62 | 23, 26, 22 | 128 |
| 40 ms | Kept | 5.4, 4.5, 4.7 | 50, 43, 47 | 124, 101, 112 | 31, 44, 37 | 13, 15, 16 | 111 |
| 40 ms | Per object | 5.8, 5.1, 4.7 | 70, 65, 64 | 128, 119, 115 | 36, 42, 33 | 16, 15, 17 | 111 |
| 40 ms | On request | 5.0, 4.8, 4.4 | 49, 47, 46 | 118, 117, 109 | 82, 51, 55 | 39, 21, 27 | 128 |

A first series, with `--backlog 400000`, alternated on eight cores that builds and tests also used. It measured mostly them, and the kept design had its worst run:

| Design | Drain, s | Old primary's CPU per object, µs | Write p99, ms | Read p99, ms | Sent, MB |
|---|---|---|---|---|---|
| Kept | 9.6, 19.1, 40.1 | 42, 56, 126 | 104, 606, 155 | 38, 532, 115 | 221 |
| Per object | 8.5, 12.3, 11.8 | 47, 89, 86 | 88, 35, 31 | 26, 15, 14 | 221 |
| On request | 14.2, 22.4, 15.0 | 51, 72, 58 | 109, 113, 440 | 56, 54, 426 | 255 |

### Clearing: the cursor stays

Clearing per object costs the draining cluster about 20 µs more per object, and the median drain is about 9% longer. Under a steady load the records are still in
memory, and the cost disappears (`bench steady --nodes 4 --concurrency 512 --rate 8000 --hot-keys 30000 --duration 8s`, rotated as above):

| Design | Server CPU per write, µs | Write p99, ms | Replication lag p99, ms |
|---|---|---|---|
| Kept | 507, 473, 478 | 21, 25, 20 | 179, 179, 179 |
| Per object | 501, 487, 478 | 22, 22, 23 | 79, 80, 81 |

The lag was a surprise. A claim was expected to cost one Raft round trip, but it costs a whole round: the last acknowledgement of a round claims the next
one's entries, which then wait out the 100 ms between rounds. Both lags are far below the goal of 1 s, whereas CPU limits the drain.

### Small bodies: they stay with the offer

The guess was that the second round trip would slow the drain. It does not, even at 40 ms. But repeating the record adds about 200 bytes per body, which is 15% here,
and users' p99 was higher in all six pairs of rotated runs. The larger number of batches in flight may be the cause; it was not varied alone.

Requests win when much of the backlog is superseded and the link is the limit. A small `--hot-keys` does not produce that (2% superseded with 5,000), because
42% of the writes upload new keys. These runs lowered that share to 2% with a temporary patch, and used `--backlog 100000 --hot-keys 20000 --baseline 15s
--body-size 8192 --link-delay 40ms --link-rate 20MB`. They alternated on the busy cores, so trust the bytes more than the latencies. 45 to 48% of 16,000 objects were superseded.

| Design | Drain, s | Sent, MB | Server CPU, s | Write p99 before; during, ms | Read p99 during, ms |
|---|---|---|---|---|---|
| Kept | 5.6, 6.5, 8.5 | 84, 83, 85 | 15, 16, 15 | 70, 47, 1,327; 236, 532, 4,588 | 125, 430, 4,456 |
| On request | 3.3, 3.1, 3.0 | 52, 51, 50 | 14, 13, 13 | 18, 35, 11; 43, 19, 28 | 22, 9, 11 |

By calculation, requests save bytes once the superseded share of bodies exceeds 200 bytes over the body size: 20% at 1 KiB, and 2.5% at 8 KiB. In the archive's
traffic few bodies are superseded, and with real sizes nearly all bytes are in bodies over 8 KiB, which already travel on request. For a workload that
overwrites bodies of a few KiB over a slow link, ceaa345 is the better design.
