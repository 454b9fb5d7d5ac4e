# Repairing damage at its own size

## Problem

Any invalid record in the replayed log, and any bad block of the index, made a node move all its replicas aside. With 100 unshipped
objects and a different damaged body on two nodes, no shard could be confirmed, although every object had two good copies.

## Options for the log

| Option | Result |
|---|---|
| End the log at the first damage, and catch up like an old disk | Rejected on paper. Three nodes that cut at entries 10, 20 and 30 lose entries 31 to 100, which all three still hold |
| A second copy of each entry's ID, stored apart | Rejected on paper. It adds a write to every commit, and does nothing for existing logs |
| Keep the entries beyond the gap, and fetch the missing ones from any replica | Chosen. It costs one varint per entry: the previous entry's term |

Most of a log's bytes are bodies, and each command carries the CRCs of its bodies. A CRC is linear, so the replay can compute what the
record's CRC would be with the right bodies. If that matches, everything else in the record is verified and the entry is applied as it is.
This needed no change of format. It is also the only way to keep a shard whose one body is damaged on all three replicas.

A damaged replica reports its detached entries apart from its log, and only other damaged replicas withhold votes for them. If intact ones
did, a node that had lost an uncommitted entry would block the election of its two healthy peers.

## Options for the index

Excising the damaged key range in place would need no space. But the block may also hold rows of dropped trees, which only a later compaction would
find. Copying the readable tables to a new database is slower and certain, so it was chosen. The bodies of a lost table are copied again.

## What failed

- The first version discarded the detached entries as soon as a leader appeared. A seeded test, which damages up to two copies of every entry,
  then lost a body: the leader had applied the entry and had a corrupt copy, and the followers' good copies were detached. A replica now
  repairs its log before it accepts a snapshot.
- The same seed failed again, rarely. Both followers lacked an entry that the leader had checkpointed, so they did need a snapshot. Detached
  entries now also answer requests for bodies.
- A replica sent entries with damaged bodies like any others. When all three had a gap before such an entry, the first to repair its log could
  overwrite the two intact, detached copies, and the object was lost. One seed of the simulation did so in 2 of 234 runs. The receiver now repairs
  the bodies. A replayed entry is always of an earlier term than its sender's, so ordinary appends need no check.
- Damage to the last group commit was still taken for a torn write, and the first tests hid that by waiting for the log's confirmation record. A torn
  write leaves a short file or a sector of zeros, so anything else now counts as damage. A wrong guess in that direction costs only a wait for all peers.

## Left as it is

- A replica with a damaged body in an entry that may be uncommitted leaves the election to the others for 3 s. If they lack the entry and one of them is down or has
  restarted too, it must lead, because that replica may have acknowledged the entry. If not, the write commits without an intact copy, and its object is reported as lost.
- If a segment's first page is lost, so is its salt. Searching for two consecutive records that agree on a salt would accept records that a user had placed in a body.
