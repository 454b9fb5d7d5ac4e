# Limits on an unsettled key

**Problem.** Six bugs came from merges that had to undo a grantee's stale authority, or whose work grew without limit on one key. Each attempt at a merge rule had added further cases:
see [fix20-grantee-copy-source](bug-fix20-grantee-copy-source.md) and [fix8-02-local-copies](bug-fix8-02-local-copies.md).

**Decision.** Refuse those writes with `503 SlowDown`, without effect, until the key is settled.

| Refused | Decided by | Closes |
|---|---|---|
| A self-copy, a new grant or new tags that only the object's ACL or tags authorize, unless the user owns the bucket | The gateway, under the lease of the commit | [fix20-grantee-copy-source](bug-fix20-grantee-copy-source.md), [fix25-02](bug-fix25-02.md) |
| The 33rd versioned self-copy of a key in an epoch, counting removed ones | The shard | [fix8-02-local-copies](bug-fix8-02-local-copies.md) |
| The permanent removal of a `null` version that such a copy follows | The shard | [fix20-03-unshipped](bug-fix20-03-unshipped.md) |
| A ninth level of delegations, unless the ACL has no grants | The shard | [fix15-02](bug-fix15-02.md) |

The self-copy of a settled key is an ordinary version, which closes [units-06](bug-units-06.md).

A delete or an owner's edit reads nothing, so it has no evidence that its key is settled. If the shard refuses it, the gateway reads the version, which also pulls the key, and sends it once more.
Reading first would have slowed every such write during a drain.

## Rejected

- **Refuse every versioned self-copy.** That would eventually delete most of the merge code, but blocks the owner's header edits for a whole outage.
- **Fail a whole DeleteObjects request for one refused key.** The other keys are deleted, so the answer would be 500, at each repetition until the drain. The key gets its own `SlowDown` entry.

## Wrong guesses

- Refusing a grantee's new grants was expected to bound the nesting of delegations. An edit that keeps or narrows the grants nests too, hence the explicit limit.
- "Unsettled" was first false whenever the configuration at the commit had no undrained epoch. A drain can end between a self-copy's read and its commit, and the stale bytes would then have
  become an ordinary version. If the request has read the key, only that read's evidence counts.
- The refusals make no merge code removable yet, because a backlog from cluster version 3 can hold these writes. The key search repeats under that version every space in which it sees such a refusal.
