# retention-07: after two edits of one field, restore returned the live object

- Class: WRONG
- State: fixed
- Found by: an independent test of retention
- Test: `TestAnswerRetainsOnlyTheOfferedObject` (internal/shard)
- Cost: that of retention-04

It has the cause and the fix of [retention-04](bug-retention-04.md). Here a merge, not an upload, changed the content after the offer.
