# Keeping an old or empty disk from voting

## Problem

A replica that forgets an acknowledgement can elect a leader that lacks a committed write. It cannot detect a rollback from its own
disk. The solution must still let a cluster boot while it is cut off from the control group, or while one node is missing.

## Options

**Log positions held by peers.** The first design had every frame carry the sender's boot generation and log position, and every
peer persist it. It was not built, for three reasons. A leader must sync a follower's position before it counts the
acknowledgement, or a crash of the leader reopens the gap; that is a second sync per commit. A rolled-back node that restarts twice
overtakes its old generation. And a peer must not overwrite a position before its owner has checked it, in every group they share.

**A floor from the peers' logs** (chosen). The peers already hold the evidence: whatever a replica helped to commit is in the log of
another member of that quorum. So each start asks enough voters for their terms and last entries, and refuses to vote below them.
It costs one round trip per start and nothing per write, and it is safe even when the rollback is never detected. Only the case of
an absent voter needs a third party, and there the control group stores a committed entry ID per shard. Entry IDs only rise, so they
need no generation.

The replica keeps its Raft ID. The library cannot lower a follower's match index within a term, so the leader campaigns again at once.

## What went wrong

- The floor can be an uncommitted entry of a voter that then fails, which blocks elections. The first version dropped the floor
  after 2 s without a leader. A test then lost an acknowledged write to a rollback plus a partition of 2 s. The timeout is now one minute.
- That longer timeout exposed a stall in 19 of 60 runs of one random seed: the only voter with the floor's entry was wiped, and the
  others passed the floor around in their replies. Replies now carry real entries only, and the floor falls when its source has lost the entry.
- The test of the floor passed with the floor removed, because the lagging candidate had also restarted and its own floor stopped
  it. Removing each guard in turn found this, and a lease test with the same weakness.
- The preferred leader's first campaign was a silent no-op, because `RawNode.Step` refuses local messages. Every test passed; each
  start merely waited for an election timeout. It was noticed in the log of an unrelated failure.
- A shard waited a fixed 1 s for its watermark, but a cluster that restarts takes the control leader with it, and that election lasts 1 to 2 s. A
  cluster restored from old disks therefore elected shard leaders, got its leases, and answered reads as the primary for the milliseconds
  until the watermarks stopped it. The process test failed in both of its runs on 8-core machines. Nothing kept a write from being acknowledged
  in that interval either. The wait now lasts as long as a quorum of control voters answers, and a leader without its watermark acknowledges no write.

## On real processes

One run of `bench steady --event external` with 2 x 4 nodes on four shared cores, 2,000 writes a second and 319 MB on the node.
Times run from the start command.

| Fault | Serving | Caught up | Leading its shards again |
|---|---|---|---|
| Kill and restart | 0.4 s | | 1.8 s |
| Rollback by about 8 s | 0.4 s | 1.2 s, from the log | 2.1 s |
| Wipe | 0.4 s | 4.0 s, from seven snapshots | 4.2 s |

The slowest request took 1.09 s, and the checker found no violation in 539,281 requests. The load also addressed the faulty node,
and 2,067 requests failed. That the other nodes fail none is checked by `TestOldAndEmptyDisksFailNoRequestToOtherNodes`.
