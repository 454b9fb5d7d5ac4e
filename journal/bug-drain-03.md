# drain-03: a fenced cluster aborts uploads

- Class: LOSS
- State: fixed
- Found by: an independent test
- Test: `TestUploadTimeoutNeedsTheLeaseAndTheMajorityClock` (internal/maintenance)
- Cost: uploads do not expire while an epoch is undrained

The upload timeout ran without a lease, and its aborts drained into the primary. Deleting by age now needs a lease, drained epochs and the majority's clock. No rerun of the original case is recorded.
