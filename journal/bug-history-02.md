# history-02: listed parts disappear on the standby

- Class: WRONG
- State: open
- Found by: an independent test of failovers
- Test: `TestOpenUploadKeepsItsListedPart` (internal/shard)
- Cost: none
- Known issue: If a part is uploaded again just before the completion, ListParts on the standby omits it until the completed object arrives.

`recordRow.load` merges the upload's end into a dirty part, so its tombstone overtakes the object. No fix has been tried, for lack of time.
