# hist-08: edits of a versioned key during an outage grow the backlog without bound

- Class: PROMISE
- State: open
- Found by: an independent test of the core
- Test: `TestEditsOfAVersionedKeyShareTheirBacklogEntries` (test/simulation)
- Cost: none
- Known issue: While an epoch is undrained, each edit of a versioned key without a version ID adds a backlog entry, and thousands of edits of one key ship slowly.

500 tag edits gave 502 backlog entries, where an unversioned key has two. In one run, 3,000 self-copies of one key shipped at 5 entries a second.

Each edit without a version ID is a record of its own, because its target depends on the versions that have yet to drain. Coalescing two edits is safe only if no version of any epoch can lie between them. No fix was attempted.
