# Recovering the control group

## Three lost voters

With three of five voters wiped, both healthy clusters stopped. The only remedy, `failover --force`, refuses while the other cluster runs.
With all five wiped it was worse: they took the group for a new one, and served revision 2 with an empty catalog.

| Option | Outcome |
|---|---|
| Require a majority of the known voters to answer | Rejected on paper. The votes may have moved to silent nodes since the newest copy that the operator can reach |
| Prove the loss from the replicas' `Recovering` flags | Rejected on paper. An intact replica behind a partition has that flag too |
| Every member answers or is confirmed as stopped, and every running voter stays a voter | Chosen. A quorum of the new group has destroyed enough old replicas to end the old group, so safety does not depend on the diagnosis |

The first version waited out the leases from the moment at which the leader had learned of the pending epoch, as a failover does. A test
keeps the old group alive behind a partition, and saw two clusters hold leases in 5 of 5 runs. The wait now starts when the new
group has a leader: 0 of 5.

A backup is restored as one stopped node's copy, and the same recovery then uses it. Merging it into a running group was rejected: that revives
deleted buckets and revoked keys, and cannot restore the placement.

## Deletions that a forced failover missed

Catalog tombstones cannot carry them: they hold no bucket ID, only 4,096 are kept, and a full transfer drops them all. A returning node therefore
compares its catalog with the new one, below the last revision that both share. That revision had been read from the wrong fork when both clusters were
forced at different revisions, which could hide a bucket.

A node that missed only the deletion can submit the bucket before or after one that knows of it. `RecoveredThrough` makes the order irrelevant.
