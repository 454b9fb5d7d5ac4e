# fix22-03: Three rollback tests no longer notice a missing watermark rule

- Class: PROMISE
- State: fixed
- Found by: an independent test of the unreleased fixes
- Test: `TestRollbackWaitsForTheOtherHolderIfThePeerWasAbsent`, `TestRollbackAfterGracefulStopsWaitsForTheOtherHolder`, `TestWatermarkExposesTheBackupOfAGracefullyStoppedReplica` (internal/multiraft)
- Cost: none

After the fix for [fencing-11-window](bug-fencing-11-window.md), the test cluster stored every exclusion, and that alone made these tests pass. Each of four rules could be removed unnoticed:
`hasCurrentQuorum` for shards, the empty entry for an absent voter, the one after `wasQuorumInactive`, and `mayHoldCommands` in `hasStoppedIdleWith`.
Those rules limit [fencing-11-unrecorded](bug-fencing-11-unrecorded.md) to a few seconds.

The tests now also run with the control voters unreachable for exclusions. Removing any one of the four rules fails at least one of them.
