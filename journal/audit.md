# Audit of the promises

This audit was run by a model that wrote none of the code under review. It read the safety-critical packages, and checked a
running deployment with a recorder and checker of its own, which share no code with `internal/history` and are not part of this
repository.

## Method

Forty-eight clients send signed HTTP requests, without retries, to `epochstore dev up`. Half follow the primary, and half stay
on one cluster whatever its role. They upload (inline, chunked, multipart, conditional), delete, edit tags, ACLs and headers, read
and list, over 12 hot keys, 600 warm keys and a stream of new ones. Each write stores its own ID, so a read identifies its source.

A run has 13 scenarios in a seeded order: failover with a backlog; two failovers with both backlogs in flight, a capped link and
clocks 30 s apart; an isolated primary; a paused primary; automatic failover; forced failover; switchovers; a killed, paused, wiped,
rolled-back or corrupted node; and every process killed at once. After the drain, every key is read on both clusters.

| Promise | Check |
|---|---|
| P1, no acknowledged write is lost | Each register of the final state is at or above every acknowledged write to it. An absent key needs a later delete. |
| P2, applied or superseded | The same, each value belongs to the write with its version, and the clusters agree. |
| P3, one primary | Nothing is acknowledged or read as `primary` after a later epoch of the other cluster has acknowledged a write. Version, epoch and cluster agree. |
| P4, primary reads | At or above every earlier write of that cluster, and of both once `x-epochstore-undrained` is false. Versions follow real time. |
| P4, no regression | Reads and listings never fall below an earlier one, by serving cluster and by endpoint. |
| A drain under load, a delete that races an upload, two failovers with skewed clocks | The scenarios above, with backlogs of thousands of changes, not 20 million. |
| 4xx and 503 have no effect | No read returns the value of a refused write. |
| An unknown outcome applies at most once | Each write is seen at one version only. |
| Never wrong bytes | Every downloaded body is compared in full. |
| Old, empty and corrupt disks; automatic and forced failover; switchover | All of the above under those scenarios. Operator commands and `verify` must succeed. |
| A removed node is refused; a rebuild copies everything | Code review and the tests of findings 3 and 4. |
| Bucket deletion, key revocation, membership changes, compaction | Code review only. |

Not checked: the time limits in `docs/operations.md`, clock rates, and power loss (SIGKILL keeps unsynced writes).

## Results

| Commit | Nodes | Requests | Acknowledged writes | While undrained | Conflicts across a failover | Delete and upload races | Unknown outcomes | Violations |
|---|---|---|---|---|---|---|---|---|
| dd74e32 | 2 x 3 | 424,827 | 64,740 | 23,128 | 4,949 | 197 | 51,780 | 0 |
| 5492b0f | 2 x 3 | 364,974 | 58,210 | 22,023 | 4,728 | 183 | 253 | 0 |
| 5492b0f | 2 x 5 | 334,055 | 51,584 | 17,410 | 4,144 | 185 | 240 | 0 |

The first run was weaker: it counted refused connections as unknown outcomes, and lacked the rule by endpoint.

The checker can fail. Every passing run also detects eight mutations of its own record. A planted lease that never expires gave
9,233 violations. A planted merge that lets content replace newer tags was missed at first, probably because the new primary's
edits reached the old one before it offered its own. With 200 ms on the link during the drain it was caught, but on one key only,
so the workload is weak against that kind of defect.

## Findings

All are fixed. Only the first showed in recorded traffic. Findings 2 to 5 came from reading, and each has a test that failed before its fix.

1. **Reads of the old primary's endpoints regressed after a switchover.** Its nodes forwarded reads for 3 s and then returned to
   their own, lagging shards: 32 violations in three switchovers at f12ca63, and none after the fix. A check by
   `x-epochstore-cluster` cannot see this. A forwarded read now waits until its result is shipped. Holding reads when forwarding
   ends was rejected, because it needs evidence from every node. The price is one replication lag for forwarded reads of
   just-written keys. With 2 x 4 nodes, 5,000 writes/s and 40 ms, read p99 after the switchover went from 245 to 406 ms and the
   longest request from 545 to 881 ms, with no failure. That is one run each on a busy machine, and the second was slower before
   the switchover too.
2. **A read lease let a read regress.** A read that was delayed past its leader's term could see an entry that the next leader had
   not applied, and that leader's leased read then missed it. Reads and listings that outlive their term are now repeated. Answers
   to offers got the same check, without a test.
3. **A removed node kept its rights.** It could submit control commands, make members adopt its configuration, and read access keys
   created after its removal. The transport now refuses it, also through the witness, except for the two calls that tell it to stop.
4. **A retired cluster's offer could merge behind the copy to its successor,** because the incarnation was checked before the pacer's
   wait. Merged changes are not dirty, so the clusters would have differed for good. The shard now checks when it applies the offer.
5. **Two crashes could drop acknowledged Raft entries from one replica.** After a crash in a snapshot install, the replaced entries
   were discarded only in memory, and the next replay discarded their successors with them. A replica now logs that reset.
6. **Stalled clients took a node past 512 MiB,** and the test's limit had been raised to 1 GiB. The limit is restored. Shard leaders
   also refuse large replies once 64 MiB are unsent; before, only each gateway had a bound.

   | Change | Peak of the clients' node |
   |---|---|
   | None | 852 MiB |
   | Client budgets lowered by 96 MiB | 615 MiB |
   | A soft memory limit that follows the live heap (kept) | 410 MiB; 400 MiB in a second run |
   | Both | 368 MiB |

   Lower budgets would refuse more transfers, and are not needed. A fixed limit would make a node that needs more collect continuously.
   The CPU cost on a node with a large heap was not measured.

A switchover with a round trip of 120 ms and continuous uploads did not start within 20 s, because the lag stayed above 400 ms. It
changed nothing and said so; `docs/operations.md` now mentions it. No defect was found in merging, the dirty list, tombstone
collection, epoch leases, the row cache, the key filter, compaction or import.

## Second audit

A second model-run audit, by a model that had written none of the code, repeated the check after the last changes. It read the
product changes since f992d8a, and also the local-replica reads and the copy's reused MD5. That reading found no defect. The chaos
runs found two, and tracing the first led to a third. The same model wrote the three fixes, and nobody else has reviewed them.

| Promise | Check |
|---|---|
| P1 to P4; 4xx and 503 have no effect; an unknown outcome applies at most once | The recorder and checker above, and 200 chaos runs |
| A drain under load, a delete that races an upload, two failovers with skewed clocks | The recorder's scenarios, with backlogs of thousands of changes |
| Conditional writes; no bucket with an acknowledged upload is deleted | Chaos runs |
| Old, empty and corrupt disks; automatic and forced failover; switchover | Both |
| Node replacement, rebuild, and recovery within a minute of the last fault | Chaos runs |
| Never wrong bytes, also from a local replica; a copy's ETag | The body check below |
| A stale node serves no deleted bucket; `verify --repair` undoes no deletion; overload refusals have no effect | Code review only |

| Commit | Check | Requests | Acknowledged writes | Unknown outcomes | Result |
|---|---|---|---|---|---|
| 4760ffb | Recorder, 2 x 3 nodes | 546,521 | 100,437 | 250 | No violation |
| 4760ffb | Chaos, seeds 3000 to 3199 | 2,831,267 | 351,973 | 1,430 | **198 of 200 passed**: findings 7 and 9 |
| aced2d9 | Recorder, 2 x 3 nodes | 542,944 | 106,098 | 255 | No violation |
| aced2d9 | Chaos, the same seeds | 3,063,869 | 430,811 | 1,346 | 200 of 200 passed |
| c2545d2 | Recorder, 2 x 3 nodes, another fault order | 787,077 | 163,828 | 240 | No violation |

aced2d9 has the fixes, and also passed 24 seeds of the simulation. c2545d2 adds only a change to the content window's base round trip.
A seed does not fix the interleaving, so the evidence for the fixes is their tests, not the second chaos series.

**The body check.** The recorder sends no body between 64 KiB and 1 MiB, no range and no copy, so it misses most of the local-replica
path. A separate client replaced four objects of 64 KiB to 2 MiB continuously on 2 x 4 nodes, while nodes were paused, killed,
corrupted and wiped. At aced2d9 it checked the bytes, ETag and freshness of 15,270 whole, ranged and aborted downloads, among them
those of 913 copies, and found no violation. Its first version missed a planted early reuse of the read buffer, because loopback
sockets absorb a whole body. With small socket buffers and slow readers, it reported 68 wrong bodies for that defect.

7. **A removed node answered 403 to valid keys while it shut down** (seed 3033). The fix for finding 3 gives it a configuration without
   access keys. The chaos record lacks the status code, so it was reproduced: 37 answers of 403 in one removal, and none after the
   fix. The node now answers 503. The regression test depends on timing: without the fix, it failed in one run and passed in another.
8. **A member could adopt that configuration,** if it had missed the removal and asked the removed node before it exited. It then had
   no access key. A removed node now passes its configuration only to other removed nodes. The test failed before the fix.
9. **The loss of the standby could take the control group's quorum** (seed 3198). After a rebuild, a vote moved by promotion and then
   removal, which made six voters with three in `b`. A second loss of `b` in those 300 ms left three of six, and writes stopped. The
   checker found no wrong answer, but could not read the final state. An unresponsive voter is now removed before its successor is
   promoted. The test failed before the fix. **The move of a running node's vote still had that window.** Removing it first would
   only expose the other cluster instead, so closing it needed [joint consensus](joint-consensus.md).

Not exercised: backlogs of millions, separate machines, the time limits in `docs/operations.md`, clock rates, key revocation, full
disks, sustained overload, and power loss outside the simulation.

## Closing audit

A third model-run audit, by a model that had written none of the code, followed the write-back cache, joint consensus and the new
admission limits. It read the product changes since 464780e, except the load generator and generated code, and compared the changed
tests with their predecessors. It found no defect that loses data or gives a wrong answer. It wrote the fixes for findings 10 and 11,
and nobody else has reviewed them.

The recorder gained bodies of 150 KiB and five scenarios, for 18 in all. Its earlier runs were too light to flush often, so it can now
run with segments of 1 MiB and the least index memory ("small"). In the last such run, each node wrote over 900 segments and removed at least 290.

| Promise | Check |
|---|---|
| P1 to P4; 4xx and 503 have no effect; an unknown outcome applies at most once | The checker above, over all scenarios |
| A crash keeps a prefix of the rows, and a replay restores the rest | New: nodes and whole clusters killed seconds apart, during flushes and replays |
| A drain under load, a delete that races an upload, two failovers with skewed clocks | The earlier scenarios. New: a backlog of 20 s, with a node of each cluster killed during its drain |
| A corrupt index is rebuilt from the peers | New: every sstable of a node of the primary is damaged while the link is cut |
| A control vote moves without stopping the group | New: two votes move while the standby is killed. The kill is not aimed at the joint configuration; unit tests do that |
| Overload gets a quick `SlowDown` that has no effect | New: 6,000 more clients on one node for 8 s |
| Old, empty and corrupt disks; automatic and forced failover; switchover | The earlier scenarios |
| Never wrong bytes | The checker, and the body check |
| A cluster on old disks acknowledges no write before its watermarks arrive | Code review and its unit test only |

| Commit | Nodes | Requests | Acknowledged writes | While undrained | Conflicts across a failover | Unknown outcomes | Result |
|---|---|---|---|---|---|---|---|
| a5bc6c6 | 2 x 4, small | 1,681,384 | 415,939 | 86,357 | 10,201 | 314 | No violation |
| a5bc6c6 | 2 x 3 | 2,310,899 | 606,335 | 140,749 | 9,700 | 365 | No violation, but **failed**: finding 11 |
| 4853617 | 2 x 3, the same fault order | 1,610,305 | 379,975 | 139,015 | 10,049 | 355 | No violation |
| 4853617 | 2 x 4, small | 1,464,679 | 325,249 | 83,493 | 9,604 | 364 | No violation |
| c41df54 | 2 x 4, small; the same recorder, run by the author of that commit | 1,319,307 | 309,709 | 69,602 | 9,693 | 339 | No violation |

At 4853617 the body check passed 17,051 downloads. The two floods got 101,362 refusals, with medians of 155 and 192 ms and a maximum
of 636 ms; admitted requests took up to 3 s. The clients shared the nodes' eight cores, so those times include their own queueing.
The checker caught both defects that were planted in the cache: a row cache that keeps an old version, and a key filter that forgets
one key in 64 at a restart.

10. **A damaged manifest or a missing sstable was not rebuilt.** Inverting bytes in each of Pebble's files showed that it takes most
    damage to its manifest for the manifest's end. If that earlier state names a table that has since been deleted, the error is not a
    corruption error, so every start failed. A missing file now quarantines the replicas too. The test failed before the fix.
    A truncated sstable, or damage to the few names that Pebble compares in its options file, still fails the start with an error; the
    operator then empties the disk.
11. **A control voter with an empty disk could not catch up while the clusters were cut,** if the control leader was in the other
    cluster. The witness relayed its Raft messages but not its snapshot, so it had no vote until the link returned, a minute later.
    No answer was wrong. The control group's snapshot now takes the relayed connection. The test failed before the fix.

Two changed tests were less strict than before. The test of moving votes lost one voter where its predecessor lost two; it now loses
up to two. The test that closed-loop clients are never refused went from 1,000 to 3,000 requests a second. That follows the new rule,
under which a node refuses a queue of more than a second, and a new test covers the slower node.

Not exercised: power loss and real fsync delays (the data was on tmpfs), backlogs of millions, separate machines, the time limits in
`docs/operations.md`, clock rates, key revocation, full disks, and memory under overload.

## Fourth audit

A model that had written none of the code read every product change from 49101dd to c8ac63e, and wrote a new recorder and checker that
share no code with the earlier ones. It wrote the fix for finding 12, which another model then read.

minio-go sends 3,000 requests a second to 2 x 4 nodes, in an open loop and without retries: uploads of 16 bytes to 5 MB, conditional uploads,
deletes, edits of tags, headers and ACLs, reads and listings. A run kills, pauses and wipes nodes, and kills every process at once. It has
four failovers: two in a row with both backlogs in flight and clocks 30 s apart, one from an isolated primary and one from a paused one.
It has five switchovers: a plain one, and one each with large uploads on a 14 MB/s link, a 40 MB upload on a 5 MB/s link, a paused node and a
cut link. The checker applies the first audit's rules for P1 to P4, refusals, unknown outcomes and bytes. It also requires that no request
fails in the first three switchovers, or with one faulty node unless it was sent to that node.

| Commit | Requests | Acknowledged writes | While undrained | Unknown outcomes | Violations | Longest request under 1 MB: faulty node; plain switchover; with the 40 MB upload |
|---|---|---|---|---|---|---|
| 3ef0a19 | 548,280 | 167,648 | 40,556 | 339 | 0 | 976; 292; **1,764** ms |
| 11bd80d | 558,826 | 170,773 | 41,304 | 561 | 0 | 1,184; 286; **2,361** ms |
| c8ac63e | 555,194 | 170,183 | 41,168 | 406 | 0 | 882; 346; 522 ms |

Each run detected all 12 wrong answers that were planted in its record. A planted defect, forwarded reads that ignore queued bodies, was
caught as a regression, but in one read only over three switchovers.

12. **One large upload failed unrelated requests during a switchover.** At 4ddd2af, 6 of 1,843 got `SlowDown` after 5 s. A forwarded read now
    [waits only for its own keys](switchover.md#a-large-upload-during-the-forwarding). **Two limits remain.** A forwarded read of that upload,
    or a listing whose prefix matches it, still fails if the body needs more than 5 s on the link; the recorder sends neither. And while
    that upload saturated the link, 7 and 8 requests in 10,000 took over 1 s in two of the three runs. The 8 were all forwarded reads,
    probably of keys whose own bodies were queued behind it.

Not exercised: power loss and real fsync delays (the data was on tmpfs), peak load, backlogs of millions, separate machines, automatic and
forced failover, multipart uploads, changes to buckets, users and members, old, corrupt and full disks, and clock rates. The changes to
compaction, preallocation and copy permissions were checked only by reading.

## Audit of packs, purges, restores and upgrades

A new recorder and checker, again outside this repository and by someone who wrote none of the code. Six boto3 clients without retries send
uploads of up to 20 MiB, multipart uploads, copies, edits, deletes, purges, listings, and whole, ranged and anonymous reads to 2 x 3 to 5
nodes. Each key has one writer, so the checker orders writes by epoch and send time, and uses the store's versions only as a second check.
It compares every body by SHA-256, and restores each upload that the record says was superseded. Last it deletes everything, runs `compact`,
measures the files and searches them for plaintext. It found every error that was planted in its records.

| Scenario | Faults under load |
|---|---|
| Failovers | Backlogs that drain through packs, a wiped sender, a second failover during the drain, clocks 30 s apart, a forced failover |
| Versions | A versioned bucket through two failovers and a wipe |
| Node faults | Kills, pauses, wiped, old and corrupt disks during `compact`; damaged fragments; more lost pack disks than the code tolerates |
| Upgrade | 63c24dd killed with two backlogs and open uploads; then a switchover and `node remove` |
| Restore | `shard restore` of each cluster, and `rebuild` |
| Full disks | Both clusters fill 400 MiB disks while cut apart, and users delete their way out |

No client got a wrong answer. The faults showed elsewhere, and each now has a test that failed before its fix:

| Fault | How it showed | Cause |
|---|---|---|
| A purge could destroy another object's body on the receiving cluster | `compact` printed 18 EB of dead bytes | An overtaken offer's packed body was stored on the tombstone without a reference. Releasing it dropped the pack too early |
| Completing a multipart upload in a versioned bucket stopped every replica, at each start | Nodes exited | The backlog's bytes were moved to the consumed dirty entry of the null version |
| `shard restore --all` succeeded and left a shard dead | The backlog never shipped | A leader that had not yet noticed the loss of its quorum counted as healthy |
| Deleted bodies survived `compact` | Fragments remained | Parts of ended uploads, and transfers whose object was deleted meanwhile, waited for their timers |
| Deleted plaintext survived `compact` | One log, after a snapshot | Compaction copied the bodies of an aborted snapshot forward. A unit test showed that; the run did not repeat |
| A failed upload kept its chunks for 15 minutes, even on a full disk | Reading | Nothing dropped them |
| A purge missed the open uploads of 1.0.0 | Reading | The sweep did not cover their rows |
| After healing, packs that no object needed kept a critical alert firing | The cluster did not reach full strength | Unreferenced blobs, and packs that a dead leader had left open |

Only a counter exposed the worst fault, because the load soon overwrites the damaged object. So check invariants as well as answers.

Under load and faults, `compact` took up to 42 s.

Not exercised: power loss, EIO, peak load, concurrent writers of one key, bound edits, dates, key revocation and rolling upgrades.

## A second audit of the same features

Another reader took over that checker, read the shard, maintenance and replication code, and added four scenarios.

| Scenario | What it checks |
|---|---|
| Shared key | Six writers of one key, half with `If-Match`, through a switchover, kills and a failover on a 100 ms link: order, lost updates, stale reads |
| Outage edits | Bound and unbound edits and dates for three sizes, with clocks 30 s apart; a key that is revoked while one cluster is down |
| Isolation | Writes beside 160 large CORS documents; reads beside 128 stalled downloads; the parts of a deleted bucket |
| Cancelled repair | One of four nearly full nodes stays down past the repair delay and returns |

The space check had two allowances, for interrupted uploads and for transfers that 1.0.0 left unfinished. They hid 45 and 84 MiB in two
runs that passed. Both are gone: after everything is deleted, `compact` must leave no fragment at all.

| Fault | How it showed | Cause and fix |
|---|---|---|
| A purge over an open upload of 1.0.0 stopped every sweep of its shard | Reading | Validation refused the sweep. Its test had bypassed validation, and the shard's tests no longer can |
| A shard that was restored from an old replica revived purged retained copies | Reading, then a simulation | The peer had collected the prefix tombstone. It now keeps a purge history |
| Erasure and `compact` could wait forever on a node that had been killed | Two runs | A crash while Pebble replaces its manifest leaves one that it never deletes. A planted file reproduces the wait, but the two runs' files were not kept, so that cause is inferred |
| `compact` left packs whose writer had died or lost its leadership | 3.5 to 56 MiB of fragments | They were held for ten minutes. `compact` now aborts those that make no progress for ten seconds |
| `compact` left the chunks of interrupted uploads | Hidden by the allowances | They looked like paused uploads. A gateway now renews its blob every two seconds |
| `shard restore` reported a lost node and then succeeded | One run, on a saturated disk | A node starts its shards in turn, and the timeout covered them all. It now restarts with each new leader |

**The purge history.** Deleting every retained copy in a restore is simpler, but loses the only copy of superseded uploads. Keeping
prefix tombstones through the retention keeps their names past the erasure deadline. So each shard keeps 65,536 slots with a hash and a
version. No purge is missed. A copy is deleted wrongly only if two purges that the replica missed share a slot with a prefix of its
name. A peer that was itself rebuilt since the purge has no history of it.

**Aborting every old reservation** in `compact` would also have worked, but each gateway holds unused ones, and its next upload would be
written twice. So the disks report the reservations that have fragments.

Wrong guesses about the endless erasure: a leaked iterator, an open snapshot, and a reference that Pebble's metrics release late. A stress
test of the index and 111 runs of `compact` did not reproduce it.

A hundred nodes that synced to one disk took 0.5 s per write, at which a switchover rightly refuses to start. The scenarios now run in
parallel on tmpfs. Two checks were wrong and were narrowed. An upload that 1.0.0 opened on the old primary is absent from the new one until
its own cluster is the primary again. And retained copies can fill a standby, which then needs a shorter retention before it catches up.

Four scenarios ran to their end under the race detector, which reported nothing.

A repeat at c4ef147 found one read by a revoked key. A restarted node authenticated it with its stored catalog, held it until its first contact
with the control group, and then served it. The node now waits before it authenticates.
