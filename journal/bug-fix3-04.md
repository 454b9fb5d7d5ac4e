# fix3-04: each purge and upload moves a key's date a second ahead

- Class: WRONG
- State: fixed
- Found by: an independent test of the fixes for dates
- Test: `TestPurgesMoveADateAtMostOneSecondAhead` (internal/shard)
- Cost: applies from cluster version 3; an upload within a second of a purged one gets a date that gives 200

A purge keeps its object's date as a conflict, and the next upload always got the following second. A loop reached a lead of 15 minutes in 15 s. The date was then forgotten, and old dates gave 304 for other bytes.

A purged record now remembers whether its second is shared, and an upload shares it as it would after a plain delete.
