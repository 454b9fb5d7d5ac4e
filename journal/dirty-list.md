# Clearing the dirty list by cursor

## Problem

The straightforward design clears each object's mark when its offer is acknowledged, unless the object changed in between. That is a read, a write
and a delete in the index, on three replicas, for every shipped object. An index operation cost 5 to 10 µs in the first measurements of Pebble, so
clearing would have cost about as much as applying the write.

## Options

| Option | Index operations per shipped object and replica | Finding |
|---|---|---|
| Clear per object | 3 | Correct. It was estimated and not built. |
| A log of changes, with a cursor | 0 | Grows with changes, not objects, during an outage. |
| A cursor, and move a changed object to the tail | 0, plus 1 per overwrite | Wrong. The cursor passes an upload that was never shipped, the stable version passes it too, and the peer then takes the missing record for a collected tombstone. |
| A cursor and a committed claim (kept) | 0 | See below. |

A plain cursor loses a change that lands between the read of a record and the acknowledgement. So the worker first commits a claim, and a write to a
claimed object adds a second entry. This has the same effect as moving the position to just after the version that was read. The next claim comes only
when the previous one is fully acknowledged, which bounds an object to two entries.

The costs: one Raft round trip per round, which adds to the lag, and a backlog count that can include an object twice. Objects whose content must travel
are cleared individually, because they finish out of order and are large enough to pay for it.

The peer's shipped version stays in the leader's memory. Only a collection commits a stable version, so heartbeats cost no log write. A stable version
that is too low is always safe: the rule for missing records needs it only to cover what has been collected.

Bodies up to 8 KiB travel with the offer. Sending them on request was not measured; only 4 to 7% of a backlog's objects are superseded, so it would
add a round trip per object to save little.

`internal/shard` tests this design against a sequential store, over a link that loses, repeats and reorders messages.
