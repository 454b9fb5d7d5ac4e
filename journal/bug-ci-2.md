# ci-2: compaction acts on an expired measurement of free space

- Class: PROMISE
- State: fixed
- Found by: repeated runs of the tests
- Test: `TestConcurrentCallersGetNoExpiredSpaceSample` (internal/storage/segmentlog)
- Cost: a caller can wait for one `statfs`

`TestCompactionYieldsToUsersUnlessSpaceIsShort` was reported to fail once in 300 runs. It did not fail in 600 further runs, so the cause is from reading.
The log measures free space on demand. A caller that met a measurement in progress took the previous sample, which on an idle log can have any age.
The compactor and the monitor of the index's space wake at the same virtual instant, so a cycle could choose the lowest priority from the sample before the disk filled.
A caller now waits for the measurement. The new test forces that order, and fails without the fix.
