# Searching the histories of one key

## Problem

An audit of 0cf10cc found nine ways in which a versioned key or a grantee broke P2 or P4. Every fault test had passed. Their
versioned workload set no ACL and had no anonymous reader, and most of the faults need three particular writes around a failover.

## Options

| Option | For | Against |
|---|---|---|
| An abstract model | Millions of states | It would have confirmed the rules. The faults were in how the code shipped and pulled |
| The shard's state machine, with a synchronous copy of the pipelines | States can be cloned and compared | The copy is not the code that ships. It omits the S3 layer, which decides on self-copies and grantees |
| Whole nodes, with a scripted control group and link | Runs unchanged before and after a redesign | No state can be cloned, so each history runs from its start: 7 ms of CPU |

We built only the third, `internal/tools/keysearch`. A proxy holds each replication request whose bytes contain the key's name, so it
knows nothing of the protocol. The search ran on the new shipping of units without a change. One deployment serves 200 histories, each in
a new bucket. A history is therefore not exactly repeatable, and the size of a space varies by a few in 10,000.

Equality with a single store holds only after a drain. Between steps we compare each cluster with the single store of its own writes and
the peer's writes up to a *cut*: a moment at which the peer could read its backlog. Allowing any prefix would be too weak. Removing
versions from the top passes through a prefix in which the oldest is current, which is the first fault below.

## Shortest counterexamples in 0cf10cc

The writes before `|` have shipped. `delete@2` removes the second newest version that the primary shows.

| Fault | History | Property |
|---|---|---|
| A pull makes a removed version current | `enable put-public put-public \| delete@1 delete@1 failover pull` | atomicity |
| "Make private" is lost, and so is a tag | `enable put-public put-public \| delete@1 failover set-private` | convergence |
| A former grantee publishes new content | `put-guest \| put-private failover guest-set-public+guest` | privacy |
| An older version undoes a delete | `\| enable put-public force delete` | atomicity |
| A pull ignores key edits | `enable \| put-public failover set-private failover pull` | pull |
| An undelete serves a revoked version | `enable put-public \| set-private@1 delete failover pull delete@1` | pull |
| `incomplete` is said once | `\| put-chunked-public failover pull` | pull |
| A self-copy adds no version | `enable put-public \| failover copy-private` | convergence |
| A grant reaches a noncurrent version | `enable \| put-private put-private failover set-public` | privacy |

Unversioned keys of the owner, with bodies that a pull carries, had no violation in 8,618 histories.

## Counterexamples in the redesign

The first redesign passed those nine. The search then found these, which are fixed and listed in `replay_test.go`.

| Writes | Fault |
|---|---|
| 2 | The tombstone of the null version counted as proof that the current version needs no pull |
| 2 | A self-copy of a removed null version stayed public |
| 3 | A grant merged while the removal before it waited for a body, and published the version that it had not targeted |
| 3 | A removal in the third epoch erased the revocation that a self-copy of the second had to inherit |
| 2, sampled | A pull said `true` without an unshipped purge |
| 4, sampled | A removal overtook a noncurrent body, so a grant took the version beneath as its target |
| 4, sampled | After the same overtaking, a delayed offer made an old version current |
| 4, sampled | A delayed offer brought a body, and the pending revocation stopped counting |
| 4, sampled | A self-copy missed an edit whose target was its null source, once that was removed |
| 4, sampled | A pull said `true` while a grant of the current version, or of its source, waited |
| 4, sampled | A grantee published a version through a key edit whose target then moved. That now cancels the grantee's edit |
| 4, sampled | An ACL edit that both granted and revoked waited for a body. It is now pending, and revokes at once |
| 5, sampled | The swept tombstones of a purge arrived before it, and uncovered a purged version that only the receiver had. A unit now brings its purge |

Each further write multiplies a space by about 15, so four writes with events on the link are out of reach. Random samples of 7,000
to 34,000 histories a space, with up to seven writes, found the last nine faults. They kept finding rarer ones, so more probably remain. Sample first after a change.

| Search over three epochs | Histories | Violations |
|---|---|---|
| Every history of up to 3 writes, with no event on the link before the drain | 119,939 | 0 |
| Every history of up to 2 writes and 1 event | 133,311 | 0 |
| Every history of up to 3 writes, 1 event and 1 failover, only for grantees and removals | 118,672 | 0 |
| The last sample of up to 5 writes and 2 events, without the unversioned and chunked spaces | 157,099 | 0 |

The first two searches preceded the last two fixes.

## A deferred self-copy lost its source's revocation

A self-copy inherits the writes to its source that drain in later. Before a merge overwrites such a write, it stores it in the row of the copy's key edit.
A deferred key edit had no row, and 3dc3487 deferred those that inherit the ACL. The copy then stayed public on one cluster permanently. Reading found this; no sample had:
`enable put-deferred-public | set-private failover copy-public delete@2 put-private to-standby@1 to-standby@1 to-standby@1`.

| Code | Violations in 2,700 variations of that history |
|---|---|
| Before 3dc3487, when a copy that grants could already lose its source's tags | 54 of convergence |
| 3dc3487 | 116 of privacy, 108 of convergence |
| A deferred key edit of a self-copy merges at once without its edited registers | 0 |

That row equals the key edit of a bound self-copy, so it needs no new format. Deferring the write to the source instead would make a removal wait for a body.

## Where the oracle was wrong

- An edit that finds a delete marker has found a version. It does not reach those beneath.
- A self-copy sorts directly above its source only if that may be stale.
- A grantee whose cancelled edit left it a grant may edit again.
- A primary with offers in flight may end a backlog at any version, and a purge ships by itself. Both are cuts.
- Removing the current version while the peer is unreachable can uncover an older one than a single store would, because a noncurrent body has yet to arrive.
  That includes a null version whose replacement waits. We accept it: markers, removals and edits need no body, so the version was already readable by its ID.
- An edit says nothing about a cut from before the version that it found. Replaying it there had also excused grants.
- A revocation that overtakes a removal looks like a later cut. The owner may still publish the version that the cluster shows.
- A self-copy of a source that had been removed keeps the tags that it found. The removal has erased any later ones.
- An edit with the ETag that the primary shows gets 412 while a newer upload is pending, because its condition must hold for both records. Success would
  acknowledge an edit that the body's arrival is known to cancel. A long sample reported this as unavailability; the short form is
  `put-private | put-chunked-private failover pull bound-set-public`. The checker now accepts 412 only for a bound edit whose response says `incomplete`,
  and only if a cut that the cluster can still reach has a different current body, which the cluster has not received.

## Not covered

Leader changes, restarts, lost replies, bodies in packs, multipart uploads, lifecycle rules, bucket policies, retention, dates, mixed
releases, and keys with more versions than one unit holds.
