# restored-date: after a restore, a deleted object's date validates other bytes

- Class: WRONG
- State: fixed
- Found by: two failures of `TestSeededShardRestore`
- Test: `TestStableVersionUpdateKeepsADateThatIsAhead` (internal/shard)
- Cost: none

The fix of [tools-01](bug-tools-01.md) stores the stable version by a collection of tombstones at time 1, which was meant to precede every date and so collect nothing. But a date more than 15 minutes ahead is ignored,
so the command removed one tombstone and forgot its date, which [record-9](bug-record-9.md) may put a second ahead. The next upload repeated that date.

The command now carries the real time. Seeds 27 and 60 failed 3 of 24 runs before, and 0 of 28 after.
