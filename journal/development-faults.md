# Faults in the development cluster

## Problem

Tests and benchmarks need cuts, delay, a rate cap and clock offsets on real processes. A fault must be in force when its
command returns and must survive node restarts. It may not need root, must cost nothing on the measured path while it is
off, and must not exist in a production node.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Packet filters or network namespaces | Need root and Linux |
| A TCP proxy in the supervisor | Doubles the system calls of all traffic between the clusters, on the cores being measured |
| A file and a signal, or a pipe, to each node | Needs acknowledgements, which a paused node cannot give; a rate cap could only be split evenly among nodes |
| **A table in shared memory** | |

The supervisor and the nodes map one small file of atomic values. A node reads the link's state before each write to
another site, so a store is in force everywhere at once. The rate cap is one shared "link idle at" time, advanced by
compare-and-swap, so a single busy node can use the whole link. Only the hidden `dev node` command installs the wrappers.

A cut discards writes silently, as a real one does, so peers must detect it by timeout. A connection that lost bytes closes
when the cut ends.

## What changed on the way

- The first version wrapped every connection. Connections inside a site are now returned unwrapped, so they take the same
  path as in production. For that the listener reads the dialer's one-byte site before `Accept` returns.
- The first delay queue was bounded by a count of writes, on the assumption of 16 KiB TLS records. The transport gathers
  records into writes of 256 KiB, so writes are now split into 32 KiB packets.
- The first scenario tests expected `backlog_objects` to equal the number of changed keys, and saw 14 for 13 keys. An object
  has a second entry while an offer of it is outstanding. The tests now check that range, and separately that 200 changes
  to one key leave at most two entries.

## Leaving no process behind

A node exits when its standard input, a pipe from the supervisor, closes. A paused node cannot see that, so on Linux it
also has a parent-death signal. Nodes inherit the directory's `flock`, which makes "the lock is free" mean "every process has
exited" for `dev down`. Free ports are chosen below the ephemeral range, so that an outgoing connection cannot take the port of a
stopped node.
