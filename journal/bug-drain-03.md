# drain-03: a fenced cluster aborted uploads by age

- Class: LOSS
- State: fixed
- Found by: an independent test of the drain
- Test: `TestUploadTimeoutNeedsTheLeaseAndTheMajorityClock` (internal/maintenance)
- Cost: none

The default timeout of uploads needed no lease, so an isolated cluster aborted them under replaced rules, and the aborts drained into the primary. It now commits like a lifecycle rule: under the lease, and fenced by the catalog revision.

Its case passes: 0 of 6 uploads were aborted.
