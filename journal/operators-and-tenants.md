# Operators, sessions and tenants

`purge --override-policy` and `user rotate root` left no record. One operator certificate had every right for ten years, and a copy of it still worked
after `certificates renew`. A user whose keys were revoked kept serving a public bucket. The options below were compared by reading.

## The audit log

| Option | Outcome |
|---|---|
| Catalog rows named by revision, with tombstones for eviction (64c2604) | With the changes of S3 users in the log, each would leave a tombstone, and a node that misses 4,096 fetches the whole catalog |
| One ring buffer of rows | Any user could evict the operators' entries with 10,000 bucket changes |
| A ring buffer each for operators, refusals and users (kept) | A row's name is only an index, so a merge knows an entry by its creation revision |

64c2604 refused `purge` and `compact` without a quorum, and had no entry for a forced failover. A node now stores such entries in an outbox, and submits them later.
The holds of a switchover are not recorded: every node would commit an entry just before the writes are held.

An audited command changes the catalog, so a node fetches one page before it adopts that Configuration. That includes the first step of an operator's
failover or switchover, and costs one more round trip to the control leader. An automatic failover has no entry, and does not pay it.

The time of the command, before and after the audit log, on 2 x 6 nodes of `dev up` with a link delay of 40 ms on an idle 32-vCPU AMD EPYC machine, in three alternating runs:

| Command | Samples of each | Before, median (range) | After |
|---|---|---|---|
| `switchover` | 18 | 3,384 ms (3,242 to 3,508) | 3,428 ms (3,310 to 3,569) |
| `failover`, old primary running | 6 | 2,931 ms (2,904 to 3,029) | 2,938 ms (2,924 to 2,999) |
| `failover`, old primary stopped | 6 | 2,884 ms (2,839 to 2,938) | 2,875 ms (2,864 to 2,887) |
| `failover --force` | 3 | 7,880 ms (7,879 to 7,909) | 7,881 ms (7,879 to 7,913) |

No failover is slower. The switchover's median is one round trip higher, which is within its spread.

Any user can cause a refusal, and each entry costs a control command that every node stores. So failures of users have their own ring buffer, a limit for each user,
and no sync of their own.

## Revocation

64c2604 revoked the certificates of a name that were issued before a date, which compared the clocks of two hosts. A list of valid certificates would lock
an operator out after a forced failover from a stale state. A revocation now names either a name for good or a serial number, and a merge takes the union.
The common name of a named certificate is not `operator`, because a node of an earlier release would give that every right.

A node could learn the expiry of a certificate from its connections. That would miss the one that is kept for emergencies, so `certificates issue` registers it instead.

## Sessions

A token that is encrypted with the secrets key would fail in a deployment without one, and would complicate that key's rotation. The session's secret is
instead an HMAC of the token under the parent key's secret. Revoking the parent ends it with no further state.
A session policy cannot test existing tags, because the rules for tags that have yet to drain evaluate only the bucket's policy.

## Rotating the secrets key

| Option | Outcome |
|---|---|
| A list of decryption keys in the Configuration, with a command that retires one | A forced failover from before that command restores a list with a key that no file has, and the merge needs a rule for retirement against union |
| A new `secrets_key_id` for each key | Two files must change together on every node, and a node that restarts between the copies refuses to start |
| Each ciphertext names its key, and the ring keeps its first ID (kept) | The required keys follow from the catalog, so a merge cannot drop one. Retirement changes only the file |

A node reads the file again when `reencrypt` asks it, and does not poll. It accepts a Configuration of a retired key, because otherwise a node on an old disk could never start and catch up.

## Quotas

A share of the quota for each shard would be exact only for many small objects, and a shard would have to tell a drained write from a user's. The control
leader instead sums the shards' counters, and commits only a crossing of the limit. The price is an overshoot of a few seconds of uploads.

Open multipart uploads have no counter. One would change the stored format, and would need a pass over the parts of upgraded data. Each measurement instead scans
the open uploads of the buckets that have a quota, and waits longer afterwards the more rows it has read ([the bug](bug-operators-05.md)).

## Cancelling a removal

The merge took the later of member, leaving and retired, which would undo a cancellation. A register for each node now orders removals and cancellations; retirement
still wins. A check that found a disk empty during a first removal could have retired it during a second, so that command now carries its revision.

## What failed

The first session test got 500 for every request, because `Policy.UsesSourceAddress` had so far been called only on a bucket that has a policy.
The interval of the quota's measurement was at first ten times the duration of the last one. A measurement that waits out a failover then postpones the next by up to a minute.
