# quorum-04: with a0 down, a slow link to the standby fences the primary

- Class: HANG
- State: fixed
- Found by: an independent test on real processes
- Test: `TestControlLeadershipReturnsToThePrimaryWithoutItsFirstVoter`, `TestControlLeadershipStaysAwayFromAVoterThatCannotWin` (internal/control/coordinator)
- Cost: one more transfer of the control leadership if another site wins the election after a0 fails

While a0 was down, a voter of b could keep the control leadership. Above a round trip of 1.25 s no renewal of a succeeded, and no failover followed.

**Cause.** Only the primary's first voter was preferred.

**Fix.** A leader at another site hands over to any voter of the primary that has caught up, is not on probation and could reach a quorum. Without the last condition, a voter that cannot win would cost an election every few seconds.

**Limit.** The transfer needs heartbeats across the link. A link that is already slow when a0 fails, and a voter of b that wins that election, were not tested. The failure detector still counts reports and not leases.
