# retention-06: a multipart copy that spans the end of a drain says that it is current

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestCopyReportsTheDrainStateOfItsSource` (internal/tools/simulation)
- Cost: one field of a part, from cluster version 3

The cause is that of [clients-03](bug-clients-03.md). A part now records that its source was undrained, and the completion reports it. No rerun of the original case is recorded.
