# edits7-02: a header edit that spans a second failover publishes an unshipped private upload

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for edits7-01
- Test: `TestHeaderEditOfS3cmdAcrossASecondFailoverPublishesNothing`, `TestSelfCopyAfterASwitchoverRestatesNothingThatTheDrainHasJustReplaced` (test/simulation)
- Cost: a write that removes a grant adds about 30 bytes to its row. For two minutes after a prompt failback, the [checks](../docs/outage-rules.md#after-the-drain-replaces-a-key) also apply to the keys of that backlog

**Cause.** The cluster that takes the write has never shown the stale state to this client, and no merge has replaced anything on it. The request equals that of a client which has read the current state and shares it.

**Fix.** The cluster that made the unshipped change records [what it replaced](replaced-state.md) too, and the same check runs against that.

- When an epoch ends, the shard stores the first version of its backlog. So it knows which rows the peer may have lacked, even after they have shipped.
- A write that removes a grant leaves a hash of the earlier ACL in the row. A tombstone keeps it for the next upload, and a removed version passes it to the one beneath. An unshipped purge counts as a drained one does.
- The gateway names the first epoch that was undrained while the peer was the primary within the last two minutes. It is zero at all other times, and the shard then reads nothing.

| Rejected | Reason |
|---|---|
| Refuse every granting document and self-copy for two minutes | It fails the edits of keys that no drain has changed, at every prompt failback |
| Count any grants as replaced on the keys of the backlog, without hashes | Built first. A self-copy that shared an object which had never been shared got 200 and no grant. The key search flagged 113 histories, against 81 with the hashes, which it now accepts by rule |
| Hashes of content headers and sizes too | Most overwrites by s3cmd and rclone would store one. Those cases end in 412, not in a lost grant, so any value that the object lacks counts as replaced |

The merge of a drained record gains one test of a nil pointer. The cost of a write that removes a grant was not measured.
