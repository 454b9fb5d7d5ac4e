# renewal-01: a node crashes when it renews its lease while it adopts a configuration

- Class: CRASH
- State: fixed
- Found by: a rerun of the case of ops-04
- Test: `TestRenewalDuringAnAdoptionGrantsNoLease` (internal/control/controlrpc)
- Cost: none

A witness that joined the group of a forced failover stopped with a nil pointer dereference.

A node publishes a configuration before it passes it to its lease. A renewal between the two names the new revision, so the leader sends no configuration, and the lease, which was still behind, read the missing one.

Such a renewal now extends nothing, and the next one does.
