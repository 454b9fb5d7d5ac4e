# failback9-03: a standby shows a grant on a `null` version before the body of its replacement

- Class: PROMISE
- State: open
- Found by: an independent test, in about 1 of 30,000 sampled histories of the key search
- Test: `TestGrantOnANullVersionWaitsForTheBodyOfItsReplacement` (test/keysearch)
- Cost: none
- Known issue: With versioning suspended, if the owner makes a key public during an outage and then uploads over it, the old primary can show that ACL on its own unshipped `null` version until the later upload's body arrives. The edit does apply to that version, and reads without a version ID also need the later upload's permission.

Cluster a had an unshipped private upload. On the new primary, the owner made the key public and then replaced it with a private upload. During the drain, a showed its own upload as public before the later body arrived.

A single store has the same state between those two requests, so no content becomes public that [P2](../docs/guarantees.md) keeps private. But a [unit](../docs/replication.md) should hold back a grant while the current version lacks its body. It also occurs at 50b69ea9.

**It is no wrong answer.** By P2 the edit applies to that upload. The old primary is the standby then, so P4 lets it lag, and it shows the states of the version order in that order: private, public, replaced.
In the test, the access ceiling refuses an anonymous read without a version ID throughout.

**Cause.** By a reading of the code, `mayHaveReplacedPresent` lets a key edit merge at once if the present `null` version is its target, whether the edit revokes or grants. Deferring it changes what a log entry does, so it needs a cluster version.
