# retention-04: restore returned a later upload instead of the object of a cancelled edit

- Class: WRONG
- State: fixed
- Found by: an independent test of retention
- Test: `TestAnswerRetainsOnlyTheOfferedObject` (internal/shard)
- Cost: from cluster version 3, the acknowledgement of a superseded entry carries the offered versions

The peer's answer was applied to the row as it was at the acknowledgement, which retained whatever content it had by then. If the content has changed since the offer, only registers that still have their offered version now count as superseded.
