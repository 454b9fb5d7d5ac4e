# backlog-04: the removal of a key with over 32 versions drains after the new keys

- Class: WRONG
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestRemovalsOfManyVersionsDrainBeforeNewKeys` (internal/replication)
- Cost: an early pass acknowledges a batch only after the further offers of such a key

`shipped_corrections` was `true` while the new primary still served a key whose 40 versions had been removed.

**Cause.** The peer asks for the lower versions, which only the content pipeline offered. An early pass cannot defer an entry, so the removal waited for the final pass, and the flag counted it as answered.

**Fix.** An early pass completes that exchange itself, for every correction that needs no body, also one that did not fit its batch. `status` does not set the flag while
a removal from an earlier round is deferred. The original case passes on real processes.

**Independent test.** When `shipped_corrections` first showed `true`, the new primary had every removal and revocation of ten keys with 40 to 1,500 versions, also with its own key edits and killed nodes.
