# restore7-04: `status` advises forcing the old primary while every node of the forced cluster runs

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestStatusNamesTheRecoveryIfRestoredVotersOfAForcedClusterStartFirst` (test/simulation)
- Cost: none

Two voters of a forced cluster returned on backups from before the command, and the third returned later. `status` still said that no intact node of that cluster had answered, and named `failover --to a --force` first. `control recover` was the command that worked.

**Cause.** A voter of the replaced group that has no vote in the new one ends its restart check, and kept reporting the clusters that it had last awaited.

**Fix.** Only a voter reports awaited clusters.
