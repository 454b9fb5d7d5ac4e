# lock-01: one site's wrong clock removes a locked version once the votes have left another site

- Class: LOSS
- State: fixed
- Found by: an independent test of object lock
- Test: `TestWrongClockOfASiteWithMostVotesEndsNoRetention` (test/simulation)

The witness or the standby was down for the repair delay, and the primary's clocks then ran 1,000 hours ahead. A lifecycle rule removed a version with 30 days of
`COMPLIANCE` retention. With all sites running it stayed. A DELETE removed it too, as it did on the survivor of a forced failover.

`ReadMajorityTime` trusted a majority of the control votes. In those three states one site has that majority. Lifecycle ages and the retention of superseded and held copies use the same function.

**Fix.** If the majority's time is over 5 minutes ahead of the [deployment's clock](deployment-clock.md), an age ends by the latter, and if it is that far behind, an age starts by the latter.
That clock has one reading per site, and is extrapolated while no two sites agree. The votes still decide within the 5 minutes, because with three sites they have no such tolerance.
