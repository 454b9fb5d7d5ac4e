# runbook-08: a cluster that missed the replacement of the witness elects no control leader

- Class: HANG
- State: fixed
- Found by: an independent test on real processes
- Test: `TestStandbyThatMissedTheReplacementOfTheWitnessTakesOver` (internal/control/coordinator)
- Cost: one more message to each outdated voter while a node has no control leader

The witness was replaced while b was down. After the loss of a, b and the new witness had six votes and no leader.

**Cause.** b dialed only the members of its stored state. The new witness asked b for a newer state, but only a leader ever offered its own.

**Fix.** A node that cannot renew offers its control state to every voter that answers with an older revision. That needs no entry in the configuration file of b.
The receiver checks it as it checks one that it has fetched, and the confirmation of its replica is unchanged.

**Independent test.** By reading, an offered state passes the same checks as a fetched one; random faults with wiped and restored disks lost no write.
