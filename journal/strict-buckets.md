# Strict buckets

**Problem.** A client that acts on a stale read does harm that no merge rule can see: `restic prune` deletes packs that an unshipped index refers to, and mc truncates
a download to a listed size. A strict bucket refuses every answer that a drain could change.

## Where it is enforced

| Option | Result |
|---|---|
| A flag on each S3 operation | Rejected. One operation is dependent or not by its headers, and a read hides in authorization, copy sources and completions |
| A check at apply | Rejected. The evidence is in the leader's memory, and a read needs the same check anyway |
| The gateway's two paths to a shard | Chosen. A read must return its evidence to `runRead`. `sendWrite` lists the independent writes, and reads the key before any other |

The read before a write is sound because a settled key stays settled within an epoch. One write broke that: removing the version of this epoch uncovers an unsettled one
between another request's read and its write. So a removal needs evidence for the whole key, and the origin of the removed version does not count.

During an outage an absent key gets 503 and a new private one would get 403, which tells anybody that it exists. So a user who may not list gets 503 for both.

Three answers are not those of a single store, because independent writes always proceed. The owner's edit succeeds on a key that an unshipped delete has removed, and so
do a part and a completion of an upload that was aborted or completed unshipped.

## The evidence that a key is settled

The first version claimed it wrongly in five ways. All were found by reading. Each has a test, except the continued unit and the deposed leader, whose races no test forces.

| Claim | Why it was wrong | Now |
|---|---|---|
| The drain has merged a complete unit | A unit can withhold the removal of a pinned version, or continue beneath an earlier unit. The receiver cannot tell | The sender gives such a unit no `ReadEpoch` |
| The pull of a named version has merged | The current version may still be pending, and a self-copy would then rise above it | The current version must have no pending offer either |
| The key has merged before the filter arrived | An unshipped purge changes versions that have no offer | The filter must be installed. The peer sends it after its purges |
| The filter lacks the key | A deposed leader can receive a filter that lacks what its successor merged | It confirms its leadership first |
| The null version has a tombstone of this epoch | After a forced failover the bucket may turn out to be versioned | Only a plain delete counts there |

The shard's evidence does not cover open uploads, which no filter lists. They have only their own epoch and the backlog summary.

It was also missing in one case. An aborted switchover or a shard restore leaves an undrained epoch of the *primary*, which closed a strict bucket for as long as the standby was down.
A cluster's own epochs now unsettle nothing.

## Results

`TestSeededStrictBucketIsLinearizableAcrossFailovers` checks each key against one store without epochs, from statuses and ETags alone. It has conditional writes, purges, listings and
removals of versions, through repeated failovers with partly drained backlogs. It passed with 50 seeds. With the shard's evidence replaced by "always settled", the first seed fails.

With restic and mc on real processes, across an outage of 15 s:

| During the outage | Available | Strict |
|---|---|---|
| `restic prune` above an unshipped backup | `check --read-data` fails | It retries, and ends after the drain. The check passes |
| `restic backup` above an unshipped prune | `check --read-data` fails | The same |
| `mc cp -r` above ten unshipped overwrites | Ten old files | It exits with 1 and writes no file |
