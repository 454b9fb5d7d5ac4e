# Replication no longer speaks cluster version 2

## Problem

`internal/replication` had two protocols: units, and the single records of cluster version 2 with their own guard against regressions, a second offer round and
a second kind of pull. The second served only running nodes of release 1.1.0. A rolling upgrade now starts from 1.2.0 at version 3.

Deleting it leaves one case: data of 1.0.0 or 1.1.0 opens at version 2, and the version rises only once every member has reported. One member that is down holds it there.

## Options

These were compared by reading the code. Only the last was built.

| At version 2 | Consequence |
|---|---|
| Keep both protocols | No outage with a member down, and every later change of replication must keep both right |
| Serve, but do not replicate | Acknowledged writes stay unshipped without a bound, and a read during a drain cannot pull: more loss and more stale answers |
| Raise the version without the absent member | It may return on 1.1.0, whose replicas skip unknown fields and would apply later entries by the old rules. It speaks the same wire protocol as 1.2.0, so no handshake can refuse only it. The watermarks and the disk markers also take version 3 as proof that every node has run |
| Neither serve nor replicate | An outage while a member is down during that one restart. No loss and no wrong answer. Release 1.2.0 still opens the data and serves |

## Decision

The last. `release.MinServingVersion` is checked where a shard admits a user's request, and where a replication worker starts, sends and receives.
A node below that version refuses to start beside an older release, so a rolling upgrade from 1.1.0 fails at its first node instead of taking shards out of service.
That includes 1.2.0 at version 2, which a handshake cannot tell from 1.1.0, and which is at version 2 only while some member is older or down.

The first version refused every merge without `HasUnits`, which took the link down: a heartbeat is an empty merge without it. The fixture of 1.1.0 showed that.

## What stays

- Everything that replays a log or reads rows of an older release.
- The version gates of the gateway and of S3. A gateway can adopt version 3 a moment after the shard that it writes to.
- The gates of maintenance, of the control group and of `multiraft`, which run at version 2 and propose without `shardrpc`.

## Outcome

This was built on the branch `legacy-cleanup` (563c52f7) and not merged. With its tests and pages it deleted 212 lines and added 387, and a deployment of 1.0.0 or 1.1.0 that restarts with one node down
would serve nothing until that node returns. It is worth merging only if a rework of `replication` needs a single protocol.
