# Bounds for the work on one key

The rule: no command or offer costs more than a fixed number of rows, whatever its key's history. It fixes [limits-01](bug-limits-01.md), [backlog-02](bug-backlog-02.md) and [hist-08](bug-hist-08.md).

| What grew | Mechanism | File in internal/shard |
|---|---|---|
| The key edits that each settlement reads | Each cluster removes those that no version depends on | key_edit_coalescing.go |
| The tombstones between an edit and its target | A B-tree of positions with the latest removal of each subtree, for keys with over 128 rows | lifetime_index.go, long_history_read.go |
| The versions and snapshots of a full settlement | The command settles the changed rows and the targets. A pass settles the rest, 128 rows a command | sliced_settlement.go |
| The deferred removals that a sender repeats with each page | A removal that changes no target merges at once | hidden_removals.go |
| The row of pending offers | It keeps the 64 highest versions of each epoch, and no redundant key edit | pending_limit.go |
| The tombstones that date an upload, and the shipped snapshots that a unit reads | Limits of 16 and 2,048 rows | date.go, unit_read.go |

## Decisions

- **An edit is removed only if every register keeps its value and its version.** Then the clusters need not agree on which edits exist. So the first edit that removes a grant stays beside the last.
  Keeping only the last would give a restricted version another ACL version in each cluster, if one had already merged the first as stable.
- **The index is stored.** A cache in memory would need no format, but each new leader would read the whole history in one command.
  A list of runs of tombstones fails for an edit in the middle of a series of removals.
- **The receiver answers a key edit after the pass.** Otherwise an epoch could count as drained while a noncurrent version still had its revoked grant.
- **A key refuses some writes from 256 key edits.** Removals of the current version between ACL edits, or grants by version ID between revocations, give a history in which every edit matters to some possible undrained version.

## What went wrong on the way

`TestCoalescingAndSlicesChangeNoVersion` runs random histories with and without these mechanisms, and compares the value and the version of every register after each step.
Once it delivered parts of units, it showed that the first version of the index skipped the tombstone of a pending version, which then counted as a target (`TestRemovedPendingVersionIsNoTargetInALongHistory`).
The shard's tests with `-history.short 1` showed that a restore, which discards a key edit, left its effect on the target.
The key search passes both with the limit of 128 rows and with a limit of 1.

## Measurements

`go test ./internal/shard -run TestRowsOfACommand -history.length 100000 -v` runs a failback with 100,000 each of versions, edits and removals. It counts the rows that each command, each evaluation of a unit and each read of one decodes, with pages of 32 rows.
Without the fix, each scenario exceeds its limit with a length of 2,000.

| Scenario | Most rows in one step, length 2,000 | Length 100,000 |
|---|---|---|
| Unshipped versions beneath unshipped removals | 791 | 692 |
| Unshipped removals of shipped versions | 518 | 584 |
| Removals between edits after a second failover, whose units carry snapshots | 2,112 | 2,112 |

The first 791 was measured before an edit of a visible version stopped reading the index.

On real processes: 3 nodes a cluster, one shard, `GOMAXPROCS=2`, and a machine with a load of 60 to 150 on 32 cores. After the edits of the outage, the owner sends 20 a second, and another user 60 uploads a second.

| Unshipped on a | Edits on b | Drain | The other user's uploads |
|---|---|---|---|
| 100,000 removals of shipped versions | 100,000 | 26 s | None of 3,930 failed. The slowest took 0.8 s |
| 100,000 versions beneath 100,000 removed ones | 100,000 | 420 s | None of 27,588 failed. The slowest took 0.4 s |
| 20,000 versions of 8,300 bytes, every second one removed | 10,000 | 71 s | None of 6,665 failed. The slowest took 1.1 s |

After each run, `verify` found that the clusters agree.

## What remains

- The deferred versions of one key ship one unit each, about 250 a second in the second run.
- Each edit that waits for the body of another version keeps its backlog entry, though not its row.
- Revocations are never refused, and neither are the owner's plain ACL edits. They stay as key edits if each finds a lower version than the one before, because the drain removes the current one between them, or if they are conditional and each finds another version or [follows a grant](bug-hotkeys11-01.md).
- The siblings of a self-copy are read together, and so are the key edits that were written before cluster version 5.
- An exchange repeats the key's deferred additions with each page of lower versions. That can be many if they are delete markers or empty versions from a third epoch.
