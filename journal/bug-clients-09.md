# clients-09: a multipart copy that is guarded by a date joins two contents

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestPartCopyRefusesTheDateOfAnUnshippedUpload` (internal/tools/simulation)
- Cost: such a part copy is refused

A date also validated an unshipped upload that arrived between two parts. A part copy now refuses that date. No rerun of the original case is recorded.
