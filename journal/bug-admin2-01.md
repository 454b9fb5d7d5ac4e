# admin2-01: after an upgrade, a forced failover does not recover the buckets and revocations of release 1.0.0

- Class: LOSS
- State: fixed
- Found by: an independent test of upgrades and the operator's procedures
- Test: `TestForcedFailoverRecoversTheChangesOfTheFirstRelease` (internal/control)
- Cost: below cluster version 3, a returning node reads both catalogs once

Release 1.0.0 created a bucket while `b` was down, and `b` was forced, before or after the upgrade. When `a` returned on the new release, the bucket's objects answered 404 on both clusters. `status` and `verify` found nothing.

Format 1 has no revisions, so its rows convert to revision 0, and it has no tombstones. The recovery of cluster version 2 looked only at rows and tombstones above the fork.
Giving revisions to converted rows would not have helped a catalog that 1.1.0 has already converted and stored.

A bucket's ID is the revision of its creation, so the recovery now selects by that too. It finds revocations by comparing the catalogs, which also covers a tombstone that was
evicted or not transferred (`TestRevocationWithoutTombstoneIsRecoveredAtClusterVersion2`).

A key of format 1 that only the new group has was either revoked by the old group or created by the new one, and no revision says which. It counts as revoked if it was created more than 30 s, the assumed
clock skew, before the forced epoch. So 1.0.0's revocation of a younger key does not return, nor do its changes to the ACL or CORS rules of an older bucket. 1.0.0 itself recovered none of these: see [admin2-01-recent-key](bug-admin2-01-recent-key.md).
