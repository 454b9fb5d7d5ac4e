# fix25-01: a tag edit moves the date if an overwritten far date first merges after a second failover

- Class: PROMISE
- State: fixed
- Found by: an independent test of the fix for fix21-03
- Test: `TestTagEditKeepsTheDateIfAFinalConflictMergesAfterASecondFailover` (internal/shard)
- Cost: as in [fix6-04](bug-fix6-04.md), such an object never validates by its own date

The history is that of [fix21-03](bug-fix21-03.md), but cluster a overwrote, deleted or self-copied the key after its clock was corrected. Twenty days later a tag edit moved `Last-Modified`, and with it the lifecycle age, for 12 of 12 keys.

After that write the far date is the record's conflict, and `mergeDates` looked only at the record's own date to find the epoch that had issued it.

A final conflict of a record that an earlier epoch dated now stays final, because no later epoch can have issued it. None of the 12 dates moves. After a purge they still do: [fix25-01-purge](bug-fix25-01-purge.md).
