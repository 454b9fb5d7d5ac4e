# clients11-01: a failover during an import serves versions that the source had replaced or deleted

- Class: WRONG
- State: fixed
- Found by: independent test of the clients
- Test: `TestFailoverDuringAnImportServesNoNoncurrentVersionOfTheSource` (test/migration)

Six keys in MinIO each had an old version of 200 kB and a current one of 12 MiB. The primary was killed while it shipped them over a link with a round trip of 40 ms.
The new primary answered 200 with the old bytes for one to three keys, in 4 of 4 runs. Without the old versions it answered 503.
With two small versions beneath a delete marker in each of 1,200 keys and a public policy, it served one deleted key anonymously in 2 of 2 runs.

**Cause.** `importKey` gives each version its own sequence number and dirty entry, like successive uploads. `refreshOffers` lets an upload above `BacklogEnd` ship without the later content of its key.
That is valid only for a version that has been current, which an imported noncurrent one has not. The key then has a record on the peer, so a read does not ask the source.

The test imports 24 such keys over a slow link, and stops the primary once the standby lists an old version. A key is affected only if it follows an unshipped one in its shard.

**Fix.** A unit never omits the content above an imported version, so the peer merges the current version first. Users' uploads above it still ship by themselves, so a busy key makes progress. No format changes.

**Independent test.** The original case passes on real processes, and a review of the change found no other way to cause it.
