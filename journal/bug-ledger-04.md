# ledger-04: the feed reports a version as public after its owner has revoked that grant

- Class: WRONG
- State: fixed
- Found by: an independent test's check of random histories
- Test: `TestFeedReportsADrainedUploadWithoutItsRevokedGrant` (test/simulation)
- Cost: a map insertion and a copy of the tags and grants per event; not measured

An unshipped public upload drained in after the owner had made the key private. The feed had a `put` with the grant, and then an `edit` without it.

**Cause.** Every store of a row appended an entry. A merge stores a version before it derives the key edits, and an edit stores the row without them first.

**Fix.** A command collects its entries by record, and appends each record's last state when it ends. A `put` stays a `put`, and an `edit` names the registers that differ from the state before the command.
This covers every command, so no caller has to order its stores.

**Independent test.** The original case passes, but targets lost the notifications of the joined edits ([feed11-01](bug-feed11-01.md), fixed).
