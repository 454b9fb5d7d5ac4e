# fix25-03: repeated deletes of a key's null version each add a backlog entry

- Class: PROMISE
- State: open
- Found by: an independent test of the fixes of key edits
- Test: `TestDeletesOfANullVersionShareTheirBacklogEntries`, and the expected failure `TestRemovedNullVersionsShareTheirBacklogEntries` (internal/shard)
- Cost: none
- Known issue: Each removal of a `null` version that was uploaded while versioning was suspended can add a backlog entry. So may a self-copy with `versionId=null` during a drain. 10,000 such entries shipped in about a second.

One key of a suspended bucket was written 1,000 times while the link was cut. The backlog should hold two entries for it. Each count includes about 40 of other keys:

| Request | No failover | During a drain | Link cut 3 s after the drain |
|---|---|---|---|
| Delete with `versionId=null` | 41 | 1,047 | 1,046 |
| Self-copy of `versionId=null` | 41 | 1,046 | 1,043 |
| Upload, then that delete, from 8 threads | 537 | 7,487 for 5,000 | 1,523 |

Nothing stalled: the slowest upload of another key took 0.12 s.

`finishNullVersion` stores a tombstone row for each removed null version, and one for the delete itself while `mayBeStale` holds, because it also ends a null version that has yet to drain. Each row has its own backlog entry.
`mayBeStale` reads the shard's stable version, which probably explains the last column. The self-copy probably writes a key edit, as in [hist-08](bug-hist-08.md).

From cluster version 5, a delete that removes nothing stores no tombstone if one of its epoch exists, which fixes the first row. The second was not measured again.
The third remains: the tombstone of a removed upload ends an earlier one that the peer still shows, so the latest must exist. Replacing the previous tombstone was not tried.
These rows no longer add to the [cost of a command](key-history-bounds.md).

**Independent test.** The changed test still rejects any growth with the number of deletes, and the remaining case keeps an expected failure; the table was not measured again.
