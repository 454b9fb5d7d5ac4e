# quorum-04: with a0 down, a slow link to the standby fences the primary

- Class: HANG
- State: fixed
- Found by: an independent test on real processes
- Test: `TestControlLeadershipReturnsToThePrimaryWithoutItsFirstVoter`, `TestSomeClusterServesIfTheStandbyLeadsAcrossASlowLink`, `TestControlLeadershipStaysAwayFromAVoterThatCannotWin` (internal/control/coordinator)
- Cost: one more transfer of the control leadership if another site wins the election after a0 fails

While a0 was down, a voter of b could keep the control leadership. Above a round trip of 1.25 s no renewal of a succeeded, and no failover followed.

**Cause.** Only the primary's first voter was preferred.

**Fix.** A leader at another site hands over to any voter of the primary that has caught up, is not on probation and could reach a quorum. Without the last condition, a voter that cannot win would cost an election every few seconds.

**Limit.** The transfer needs the target to have caught up, which a slow link can delay. In virtual time, a leader elected in b at a round trip of 2.8 s handed over after 4 s. The failure detector still counts reports and not leases.

**Independent test.** With a0 down and the clusters cut from each other, a leader elected in b handed over to a1 within about 3 s; a slow link was not tested.
