# hist-08: edits of a versioned key during an outage grow the backlog without bound

- Class: PROMISE
- State: fixed
- Found by: an independent test of the core
- Test: `TestEditsOfAVersionedKeyShareTheirBacklogEntries` (test/simulation), `TestWaitingKeyEditsAreBoundedInBothClusters` (internal/shard), `TestDeferredEntryOfARedundantEditAwaitsItsSuccessor` (internal/replication)
- Cost: that of [limits-01](bug-limits-01.md)

500 tag edits gave 502 backlog entries, where an unversioned key has two. In one run, 3,000 self-copies of one key shipped at 5 entries a second.

Each edit without a version ID is a record of its own, because its target depends on the versions that have yet to drain. Now an edit that overwrites an earlier one removes it, and takes over its unclaimed entry.
On real processes, 100,000 tag and ACL edits left a backlog of 5 entries. See [the design](key-history-bounds.md), which lists the edits that still add one.

The test expected two entries while it was marked as failing. It now expects three: the version, the last edit, and the first one that removed a grant.

**Independent test.** 10,000 plain ACL edits left 6 backlog entries, and a limit of three is right for the test, which now fails instead of skipping; two other patterns still added entries ([hotkeys11-01](bug-hotkeys11-01.md), [hotkeys11-02](bug-hotkeys11-02.md)).
