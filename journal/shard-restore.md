# Restoring a shard

## Problem

Wiping two nodes that share a shard made its keys and every listing answer 503, while the health check stayed at 200. The only remedy was to
rebuild the cluster. These are design arguments; no alternative was measured.

## The Raft group

A new group ID, as a forced failover uses, would need a copy of the survivor's table and a lookup in every request. Instead the group keeps its ID,
and the incarnation is the upper half of the term. No stored format changed, and old watermarks order before every new entry.

The survivor applies its whole log first: a follower often holds acknowledged entries that it does not know to be committed. One row then makes
it the only voter. The control record names one run of its process. Otherwise a seed that is wiped during the restore would start the same
incarnation again from nothing, beside the replicas that had already copied it.

## Reconciliation

The other cluster sees a higher incarnation and offers every record, as after a rebuild. Bodies travel only where the survivor lacks them. That
misses deletes whose tombstones are collected: the survivor would show those objects again, and for good. So the shard then asks which of its keys
the peer has no record of, and merges a tombstone at the peer's stable version into them. Unshipped objects are above that version and stay.
Prefix tombstones are left alone, since raising one would delete later objects.

The survivor's pack table can be older than the disks, and the lost nodes take fragments with them. Equal versions hide that from the copy. So the shard
last probes each data fragment of its packs, and fetches the bodies of the unreadable ones from the peer. In the simulation, 3 of 20 seeds then still
reported unreadable packs. They held only chunks of replaced content, and copies that were retained when the cluster's own later writes came back.
The former are now dropped, and the latter not made. The same seeds showed that a copy was also retained in
steady replication, whenever a later write overtook an offer of the same key.

Starting from an empty shard would need none of this, but would discard the survivor's unshipped changes and send every body over the link.

## Write-off

"Everything was shipped" cannot be proved: the two lost replicas may have committed a write after the last report. So every undrained epoch of the
cluster needs `--write-off`, and ends as abandoned.

## Health

Failing `/_epochstore/health/primary` for one dead shard would make a load balancer drop all the others, just when no standby can take over.
It has a check of its own.
