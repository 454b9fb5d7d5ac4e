# lifecycle-03: the lifecycle scan removed a version that had just been restored and replaced

- Class: LOSS
- State: fixed
- Found by: an independent test of lifecycle rules
- Test: `TestExpiryNeedsTheNewerVersionsThatTheScanSaw` (internal/maintenance)
- Cost: a condition has one more field, set from cluster version 3

The commit checked only that some newer version existed. It now requires as many of the newer versions that the scan saw as the rule needs. Naming the successor would not do, because the same batch may remove it.
