# strict7-03: an edit in a strict bucket also changes a noncurrent version

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestEditInAStrictBucketChangesNoNoncurrentVersion` (test/simulation)
- Cost: while a key has pending offers, each such edit derives all its key edits again

Version 1 ships, version 2 does not, and after the failover the owner sets `public-read` without a version ID. After the drain both versions were public. A single store would share only version 2.
The current version was always right. An available bucket [documents](../docs/versioning.md#across-a-failover) this result, because its client has seen version 1. A strict bucket has shown it to nobody.

**Cause.** The edit wrote the registers of the version that it found, and its key edit carried it to the version that drained in. The merge cannot take the first write back.

**Fix.** For an unsettled key of a strict, versioned bucket the shard stores only the key edit, with `KeyEditDerivesFound`. The found version is then like any other: it shows the edit while it is the target.
Otherwise it only loses the grants that the edit omits. That differs from a single store on purpose, because an owner who revokes access during an outage must not leave the shipped version public.
The space `strict-edits` of `test/keysearch` makes the bucket strict for single requests, so it also covers a change of the mode during the outage.

The first draft derived every key edit after each one: the 3,000th edit of a key took 11 ms, against under 0.1 ms before. Without pending offers the edit is now applied to the found row alone, which took 0.04 ms.
That shortcut at first dropped the earlier derived edits, so the space has two writes per epoch.
The search found that a merge took a row without its derived edits for [the state that it replaces](replaced-state.md), so a later self-copy lost a grant that it stated. `recordShownState` reads the stored row.

An edit that runs while a forced failover has missed the enabling of versioning still writes the version that it finds, because the bucket is unversioned then.

| Rejected | Why |
|---|---|
| Refuse the edit until the key is settled | The owner's tag and ACL edits, including revocations, must proceed during an outage |
| Refuse only an edit that adds a grant | It closes the exposure but not the tags, and blocks the owner's canned ACL edits |
| Write the remaining grants into the found version's row | That write would undo an unshipped revocation of those grants |
