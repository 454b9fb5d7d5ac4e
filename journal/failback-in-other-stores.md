# How other stores handle failback, and what we took from them

The problem: an old primary returns holding acknowledged changes that it never shipped (its tail), while the new primary has
moved on. This entry summarizes a survey of source code and vendor documents made before the design. We did not repeat it.

| Family | Examples | The tail | Why it was not enough |
|---|---|---|---|
| One writer, resynchronize on return | Azure GRS, SnapMirror, Ceph RBD mirror | discarded | Acknowledged writes are lost. |
| Two writers, last timestamp wins | MinIO, Ceph RGW, SeaweedFS, Swift | merged by wall clock | No fencing, and a fast clock lets stale data win. |
| Synchronous metadata | Google Cloud Storage dual-region (inferred) | kept, unreadable until the region returns | Every write pays the round trip between sites. |

## Taken

- **Swift** versions data and metadata separately, and writes a tombstone for a key that it does not know. We do both, and split
  metadata further: with one version for all of it, a tag edit would undo an unshipped "make private".
- **Ceph RADOS** versions writes by (epoch, counter). We use the same pair across clusters, and give each cluster alternate epochs.
- **Ambry** fetches only what the receiver lacks, and can purge a tombstone once every peer has passed it. These became *need
  content* and the stable version.
- **Riak** lost writes when a counter restarted after cleanup. Our counter belongs to the shard, not to the key.

## Avoided

- **MinIO** keeps the dirty flag in the object and finds lost ones by scanning, so catch-up time follows the namespace. Our dirty
  list is an index that commits with the change.
- **SeaweedFS** buffers its change log, so a crash keeps the change and loses the event; it also replays deletes without a version
  test. We ship state, not operations.
- **Swift** and **Garage** expire tombstones by age (7 days, 24 hours). A longer outage restores deleted data.
- A copy onto itself that counts as new content gives stale bytes a new version. Ours writes only metadata.

Fencing had no precedent to copy in these systems. Two sites cannot tell a failure from a partition, hence the witness and leases.
