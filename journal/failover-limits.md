# What a failover cannot know

## Skipped epochs

A forced failover counted the skipped numbers as part of the last known epoch, and so waited only for that epoch's owner. If the other cluster had been
promoted meanwhile, the drain was reported with 3 of 20 objects present. The other cluster now gets a record of its own for the same range.

The first simulated test of this passed with the fix removed. It reused one operator client, which remembered the epoch that the survivor had
missed. The planted defect exposed that.

Two forced failovers that did not know each other both took generation 1, and so the same Raft group. Generations now have an owner, as epochs do.
Which of the two came later cannot be known without trusting wall clocks, so the higher generation wins.

## The lag limit

The control leader prefers the primary, so it fails with the reports that the limit needs. Putting the backlogs into the configuration would rewrite
it on every node twice a second. They are a separate row of the control group, committed only when they change.

The limit applies to the age at the last report. A primary that is down accepts no write, so time since then adds nothing to what the standby lacks.

## Space for repair

Keys are hashed, so a replica's size is estimated as the mean over the cluster, garbage included. A copy starts only if a tenth of the target's disk
stays free, and is undone at a twentieth. The gap keeps a slightly low estimate from starting and canceling the same copy repeatedly.
