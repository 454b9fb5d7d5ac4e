# 21.10: Decodable damage counts as lost

- Class: LOSS
- State: fixed
- Found by: an independent test of storage and recovery
- Test: `TestDamageInAdjacentBlocksIsDecodedAndRepaired` (internal/pack/packstore)
- Cost: none

A different 4 KiB block was damaged in each copy, within one range of 64 KiB. The read gave up, because it needed that whole range from one set of fragments. It now decodes such a range block by block.

On real processes, GET answers 200 before and after a scrub that finds all three fragments damaged.
