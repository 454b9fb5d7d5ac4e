# Journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code at the
time, so its names and figures may be out of date. The [manual](../README.md#documentation) describes the product as it is.

## Failover and replication

| Entry | Subject |
|---|---|
| [failback-in-other-stores](failback-in-other-stores.md) | What other stores do with an old primary's unshipped changes |
| [leases-and-failover](leases-and-failover.md) | How long a lease lasts, and when a failover starts |
| [switchover](switchover.md) | Moving the primary role without a failed request |
| [failover-limits](failover-limits.md) | Skipped epochs, and when not to fail over |
| [disaster-recovery](disaster-recovery.md) | Forced failover and rebuild |
| [shard-restore](shard-restore.md) | Restoring a shard that has lost its quorum |
| [dirty-list](dirty-list.md) | Clearing unshipped changes by cursor |
| [pull-on-demand](pull-on-demand.md) | Fetching an object ahead of the drain |
| [edits-during-an-outage](edits-during-an-outage.md) | Edits that rest on stale reads |
| [dates](dates.md) | Why a date of other bytes never gives 304 or 206 |
| [retention](retention.md) | Keeping superseded changes, and listing a drain |
| [prefix-deletes](prefix-deletes.md) | Deleting keys that have not drained |
| [replicated-uploads](replicated-uploads.md) | Multipart uploads that survive a failover |
| [verify](verify.md) | Comparing the clusters while they change |

## Latency and scheduling

| Entry | Subject |
|---|---|
| [scheduler](scheduler.md) | One scheduler for all background work |
| [untuned-loads](untuned-loads.md) | Credits that cover a disk's writeback, and pieces on the link |
| [drain-rate](drain-rate.md) | What limited the drain, found by switching settings during a run |
| [slow-nodes](slow-nodes.md) | Detecting a slow node, and moving its work |
| [request-routing](request-routing.md) | Leaving a silent leader without a retry storm |
| [transport](transport.md) | The cost of a message between nodes |
| [buffer-reuse](buffer-reuse.md) | Bounding the memory of large buffers |
| [upload-admission](upload-admission.md) | Admitting a few uploads on slow disks |
| [sharing-one-machine](sharing-one-machine.md) | Forty nodes on 32 cores |
| [processor-contention](processor-contention.md) | The run-queue meter, which entry pacing and charged commands replaced |
| [peers](peers.md) | Closing the gap to MinIO and SeaweedFS |
| [separate-machines](separate-machines.md) | Drains on separate machines, and the runs that failed |
| [pacing](pacing.md) | The pacer, which the scheduler replaced |
| [background-bursts](background-bursts.md) | Bursts of background work under the pacer |
| [bulk-windows](bulk-windows.md) | The first windows for large bodies |

## Raft

| Entry | Subject |
|---|---|
| [raft-host](raft-host.md) | What a write and a read cost |
| [replica-confirmation](replica-confirmation.md) | Keeping an old or empty disk from voting |
| [election-ties](election-ties.md) | Concurrent elections |
| [joint-consensus](joint-consensus.md) | Moving a control vote |
| [shards-and-peers](shards-and-peers.md) | How many shards and peers a node has, and how a cluster grows |

## Storage

| Entry | Subject |
|---|---|
| [segment-log](segment-log.md) | How the log writes and syncs |
| [write-back](write-back.md) | A write-back cache in front of Pebble |
| [row-store](row-store.md) | The first index, which that cache replaced |
| [large-index](large-index.md) | An index of 60 million records |
| [index-lookups](index-lookups.md) | Lookups that bypass Pebble's iterators |
| [fragments](fragments.md) | Placing, repairing and collecting fragments |
| [packing-the-log](packing-the-log.md) | Finding the bodies to pack, and space under churn |
| [photos-beside-the-log](photos-beside-the-log.md) | Whether mid-sized bodies should bypass the log |
| [large-reads](large-reads.md) | CPU per byte of large reads |
| [erasure](erasure.md) | Erasing deleted objects within a deadline |
| [damage](damage.md) | Repairing only what is damaged |
| [full-disk](full-disk.md) | Staying up on a full disk |

## S3

| Entry | Subject |
|---|---|
| [s3-front-end](s3-front-end.md) | The HTTP server and its cost |
| [client-differences](client-differences.md) | Where clients and Amazon's documents differ |
| [album-listings](album-listings.md) | Listing many small prefixes |
| [listing-over-tombstones](listing-over-tombstones.md) | Listing over millions of tombstones |
| [versioning](versioning.md) | Object versions as independent records |
| [bucket-policies](bucket-policies.md) | Authorization with policies |
| [lifecycle](lifecycle.md) | Expiry across a failover |
| [bucket-usage](bucket-usage.md) | Counting each bucket's objects and bytes |

## Operation

| Entry | Subject |
|---|---|
| [catalog-rows](catalog-rows.md) | Buckets and users as rows |
| [cluster-version](cluster-version.md) | Upgrading one node at a time |
| [deployment-files](deployment-files.md) | Generating the load balancer's configuration and the units |
| [graceful-shutdown](graceful-shutdown.md) | Restarting without a failed write |
| [diagnosis](diagnosis.md) | One diagnosis for the console, `status` and the alerts |

## Testing

| Entry | Subject |
|---|---|
| [audit](audit.md) | Audits of the guarantees, and what they found |
| [history-checker](history-checker.md) | Checking a hundred million operations |
| [chaos-runs](chaos-runs.md) | Making chaos runs able to fail |
| [simulation](simulation.md) | A deployment in virtual time |
| [development-faults](development-faults.md) | Injecting faults into real processes |
