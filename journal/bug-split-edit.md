# split-edit: the standby shows half of an edit after a forced failover

- Class: WRONG
- State: fixed
- Found by: the simulation, in CI
- Test: `TestSeededForcedFailoverPastUnknownEpochs` (test/simulation)
- Cost: none

A self-copy that changed the headers and made the key private reached the standby as a key edit. While another offer of the unit waited, the standby applied the ACL as a revocation and deferred the headers, so a read returned a state that never existed.

An edit in place is now split only if an unsettled removal may have taken its target. Seed 55 failed in 11 of 80 runs before, and in none of 60 after.
