# clients-03: a copy that spans the end of a drain says that it is current

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestCopyReportsTheDrainStateOfItsSource` (internal/tools/simulation)
- Cost: none

The response had the state at the commit, although the source was read earlier. It now says `undrained: true` if either step was undrained. No rerun of the original case is recorded.
