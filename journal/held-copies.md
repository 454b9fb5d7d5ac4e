# Held copies, and undoing a drain's deletes

Clients delete on the basis of stale listings while an epoch is undrained, and a drain applies deletes that later backups did not expect ([client5-03](bug-client5-03.md),
[client6-03](bug-client6-03.md)). The store cannot tell those deletes from right ones. So it destroys nothing from before a failover until an operator has had time to decide.

## What is held

The proposer decides, and the command carries the answer (`HoldEpoch`), so a log replays alike everywhere. A state of the shard that a leader sets would
have come later than the first write of the epoch. A pending failover counts, because a shard's leader can learn of the activation after a gateway has.
Only a change of cluster without a completed drain opens a period: a switchover, an aborted one and a shard restore give no stale read.

Every change of content passes through `replaceRecord`, so one hook there covers deletes, overwrites, removals of versions, lifecycle rules, merges and pulls.
It sees the record with the prefix tombstones applied, so a purge holds nothing. A hot key pays once, because only content from before the failover is held.

Deletes that a reconciliation learns from the peer's *missing* records are not held. They can be of any age, and may have been purges.

## Where

| Option | Result |
|---|---|
| A row prefix of its own | Not built. The purge's sweep, pack rewrites, the purge check after a restore and `verify --bodies` would each need a second case, and a content that is both superseded and held would have two owners of its body |
| An element of `retainedContent.Copies` | Not built. Every reader of superseded copies would have to skip it, among them the count that demands `--write-off` |
| A field `Held` of the retained row | Chosen |

Eviction needs the order of removals. A queue row for each copy would double the writes, and put names in one more place that a purge must reach. Each copy has a sequence number
instead, and an eviction scans the retained rows. A step doubles its share, so four scans evict everything.

Each step waits 90 s, because blobs are dropped and packs rewritten before any space is free. Without that wait, one shortage would cost all copies. While a disk refuses
uploads the wait is 10 s. Uploads that use up the headroom faster than those steps free it are therefore refused for a while; that was not measured under load.
Before uploads are refused, a shard evicts only if that would [double the room](bug-ci-19.md).

## Delete markers

A marker removes nothing, but the undo must know whether it is from the period. Its date cannot say whether it drained, and the drain log exists in one cluster only.
So a marker gets a held row without a body, and the undo is one rule for both kinds of bucket: restore the newest content above which there are only held markers.
A complete copy stores markers of any age. Holding those would have let an undo restore everything ever deleted, hence `Merge.IsCompleteCopy`.

A key without content from before the failover is not restored, in a versioned bucket either: no unshipped change can refer to it, and restic's locks are such keys.

## The undo

It asks both clusters, because an unshipped overwrite that a stale delete superseded exists only on the old primary, and is newer than the new primary's copy.
It refuses while an epoch is undrained: the restored object would have the new epoch, and supersede an unshipped upload.

## Cost

`go test ./internal/shard -run xxx -bench 'Apply$/(follower|archive)' -benchtime 150x -hold-epoch 0` and `1`, alternately, on a machine with a load of 30 to 60 on 32 cores.
The figures are CPU ns per change, flushes and compactions included. `follower` is users' writes in the first 180,000 after a failover, when most hot keys are still to be held.
In `archive`, 23% of the merged offers overwrite an old object.

| Variant | Benchmark | Without holding | With holding |
|---|---|---|---|
| The hook stores the copy, and the release of the content reads it again to add the body | `follower` | 7,485; 6,889; 6,564 | 8,196; 8,158; 8,344 |
| | `archive` | 10,441; 10,197; 10,539 | 12,238; 12,623; 13,121 |
| One write of copy and body (kept) | `follower` | 6,993; 6,892; 7,010 | 7,017; 6,789; 7,311 |
| | `archive` | 9,813; 10,004; 10,453 | 11,299; 11,616; 11,184 |

So a held copy costs about 6 µs on each replica, and about 220 bytes of index. The first variant reused more code, but its second step took over half of the hook's time in a profile.
The counter row of each bucket took an eighth, and is [now written once per batch](cost-of-the-rules.md). Holding only deletes and overwrites of drained content was the fallback, and was not needed at this cost.
`bench failback` was not run for this.

## What else it showed

- Three erasure tests deleted an older object just after a drain, and expected it gone. They now advance the clocks by 24 hours first, which keeps the drain's own copies and list.
- The new command kind shifted the random stream of `TestEveryValidatedCommandApplies`, which then never ended. An offer with a delegation whose `Found` is not below its version was merged
  beneath itself, and doubled in depth on each pass. No cluster writes such a record. `raiseBase` now recognizes the same edit by its version.
