package problem

import "time"

// The kinds of problems.
const (
	HistoriesDiffer             Kind = "HistoriesDiffer"
	ViewOutdated                Kind = "ViewOutdated"
	ControlUnavailable          Kind = "ControlUnavailable"
	DisksOutdated               Kind = "DisksOutdated"
	WritesLost                  Kind = "WritesLost"
	ControlChangesLost          Kind = "ControlChangesLost"
	DiskRestored                Kind = "DiskRestored"
	WatermarksMissing           Kind = "WatermarksMissing"
	NoPrimary                   Kind = "NoPrimary"
	FailoverBlocked             Kind = "FailoverBlocked"
	ClusterDown                 Kind = "ClusterDown"
	ShardsUnavailable           Kind = "ShardsUnavailable"
	ReadsRefused                Kind = "ReadsRefused"
	PacksUnreadable             Kind = "PacksUnreadable"
	LostBodies                  Kind = "LostBodies"
	DiskFull                    Kind = "DiskFull"
	PacksWithoutRedundancy      Kind = "PacksWithoutRedundancy"
	LinkDown                    Kind = "LinkDown"
	ClusterUnreachable          Kind = "ClusterUnreachable"
	EpochPending                Kind = "EpochPending"
	NodeDown                    Kind = "NodeDown"
	NodeIsolated                Kind = "NodeIsolated"
	NodeLinksDown               Kind = "NodeLinksDown"
	ControlVotesMissing         Kind = "ControlVotesMissing"
	NodeSlow                    Kind = "NodeSlow"
	ShardsUnknown               Kind = "ShardsUnknown"
	ShardsRestoring             Kind = "ShardsRestoring"
	ShardsDegraded              Kind = "ShardsDegraded"
	PackDiskLost                Kind = "PackDiskLost"
	PacksDegraded               Kind = "PacksDegraded"
	ReplicationStalled          Kind = "ReplicationStalled"
	ObjectsUnshippable          Kind = "ObjectsUnshippable"
	EpochUndrained              Kind = "EpochUndrained"
	ClusterRebuilding           Kind = "ClusterRebuilding"
	ReplicationLagging          Kind = "ReplicationLagging"
	PackDiskFull                Kind = "PackDiskFull"
	CopiesFillDisks             Kind = "CopiesFillDisks"
	HeldCopiesEvicted           Kind = "HeldCopiesEvicted"
	NoSpaceForReplicas          Kind = "NoSpaceForReplicas"
	MasterKeyUnavailable        Kind = "MasterKeyUnavailable"
	CertificateExpiring         Kind = "CertificateExpiring"
	OperatorCertificateExpiring Kind = "OperatorCertificateExpiring"
	ErasureOverdue              Kind = "ErasureOverdue"
	NotificationsDelayed        Kind = "NotificationsDelayed"
	ImportStalled               Kind = "ImportStalled"
	BucketRevived               Kind = "BucketRevived"
	BothClustersForced          Kind = "BothClustersForced"
	DamageFound                 Kind = "DamageFound"
	TooFewShards                Kind = "TooFewShards"
	PackDiskSlow                Kind = "PackDiskSlow"
	Evacuating                  Kind = "Evacuating"
	MixedReleases               Kind = "MixedReleases"
)

// definitions is in the order of urgency, with causes before their effects.
var definitions = []definition{
	{HistoriesDiffer, Critical, 0, "Nodes on empty disks have started a second deployment",
		`Delete nothing. Find the history with your data by its start time and its buckets: it is normally the earliest, even if it has fewer nodes and serves nothing. ` +
			`Stop the nodes of the other one, move their data and pack directories aside, start them again and run "epochstore control recover". Keep those directories until you have read your objects.`},
	{ViewOutdated, Critical, 30 * time.Second, "The view from site {site} is out of date",
		`Do not act on this view. Ask a node at another site, or run "epochstore status" where all sites are reachable.`},
	{ControlUnavailable, Critical, 30 * time.Second, "The control group has no leader",
		`Start the stopped control voters, or repair the network between the sites. If all voters had stopped, all but one must run. A first start needs every node, on unused disks. If voters with a majority of the votes have lost their disks or run on backups, run "epochstore control recover".`},
	{DisksOutdated, Critical, 30 * time.Second, "Shards of cluster {site} have only old, empty or damaged disks",
		`Start the nodes on their current disks. If those are lost, run "epochstore shard restore {site} --all".`},
	{WritesLost, Critical, 0, "A replica in cluster {site} holds committed writes that its group has lost",
		"Another replica was rolled back while this one was down. Keep a copy of the node's data directory, which alone has those writes, and then start the node with an empty one."},
	{ControlChangesLost, Critical, 0, "The control group has lost changes to buckets, policies or keys",
		"Its voters started on snapshots while the named nodes were down. Repeat the revocations and other changes that the kept copy shows, check the objects of every bucket created since, and then delete that copy."},
	{DiskRestored, Warning, 5 * time.Minute, "Replicas on restored disks are not yet verified",
		`Start every stopped node. If the control group cannot wait for one, run "epochstore control recover". If a shard has two restored replicas, start the nodes on their original disks, or run "epochstore shard restore".`},
	{NoPrimary, Critical, 30 * time.Second, "No node accepts writes",
		`Restore cluster {site}, or promote the standby with "epochstore failover --to {peer}".`},
	{EpochPending, Critical, 30 * time.Second, "Writes wait for cluster {site} to become primary",
		"If this lasts more than a few seconds, start the stopped nodes of cluster {site}."},
	{FailoverBlocked, Critical, 0, "Automatic failover is blocked",
		`Restart cluster {site}. To promote {peer} without those changes, run "epochstore failover --to {peer}".`},
	{WatermarksMissing, Critical, 30 * time.Second, "Cluster {site} cannot check its disks",
		"Start the witness and every node of cluster {peer}. If one has lost its disk, start it on an empty one, or replace or remove it."},
	{ClusterDown, Critical, time.Minute, "Cluster {site} is down or isolated",
		"Start its nodes on their own disks, or repair its network. Until then no change is replicated."},
	{ShardsUnavailable, Critical, time.Minute, "Shards of cluster {site} are unavailable",
		`Start their nodes. If one node is lost for good, run "epochstore shard resume --without NODE". If more disks are lost, run "epochstore shard restore {site} --all".`},
	{ReadsRefused, Critical, 30 * time.Second, "Nodes of cluster {site} refuse reads",
		`Restore their contact with the control group. "epochstore allow-stale-reads {site}" serves reads without it, but may accept revoked keys.`},
	{PacksUnreadable, Critical, time.Minute, "Packs of cluster {site} cannot be decoded",
		`Start the stopped nodes and mount the missing disks. "epochstore verify --bodies" names the objects.`},
	{LostBodies, Critical, 5 * time.Minute, "Cluster {site} has corrupt bodies without a copy",
		`Run "epochstore verify --bodies" to name the objects, and upload them again or delete them.`},
	{DiskFull, Critical, 0, "A log disk at site {site} is full",
		"Delete objects, in a versioned bucket by version ID, enlarge the disk or add nodes."},
	{PacksWithoutRedundancy, Critical, 15 * time.Minute, "Packs of cluster {site} have no redundancy left",
		"Start the stopped nodes and replace the failed disks. Stop no other node of the cluster."},
	{LinkDown, Warning, time.Minute, "The link between the clusters is down",
		"Repair the link. Do not fail over: the standby lacks the unshipped changes."},
	{ClusterUnreachable, Warning, 2 * time.Minute, "The state of cluster {site} is unknown",
		"Ask a node of that cluster before you act, and check the network between the sites."},
	{NodeDown, Warning, 2 * time.Minute, "Nodes at site {site} are unreachable",
		"Restart or replace them."},
	{NodeIsolated, Warning, time.Minute, "Nodes at site {site} cannot reach the control group",
		"Repair their network. They accept no writes, and refuse reads after a minute."},
	{NodeLinksDown, Warning, time.Minute, "Nodes at site {site} lack links to other running nodes",
		"Repair the network, and check that the peer ports accept connections. A further failure may stop shards or prevent a failover."},
	{ControlVotesMissing, Warning, 2 * time.Minute, "The control group may not survive the loss of a site",
		"Stop no node. If this lasts, check the network and the logs of the nodes that lack a working vote."},
	{NodeSlow, Warning, 5 * time.Minute, "Nodes of cluster {site} are slow",
		"Other nodes take over their work, unless too many are slow. Check their processors, network and log disk, or replace them."},
	{ShardsUnknown, Warning, time.Minute, "Shards of cluster {site} have no reachable leader",
		"An election ends within seconds. If this lasts, check the network between the nodes."},
	{ShardsRestoring, Warning, 15 * time.Minute, "Shards of cluster {site} are being restored",
		"Keep cluster {peer} reachable until the restore ends."},
	{ShardsDegraded, Warning, 15 * time.Minute, "Shards of cluster {site} lack a copy",
		"Stop no other node of the cluster until every copy is complete."},
	{PackDiskLost, Warning, time.Minute, "Pack disks of cluster {site} have failed",
		`Mount a new disk and run "epochstore disk add", or run "epochstore disk retire".`},
	{PacksDegraded, Warning, time.Hour, "Packs of cluster {site} are below full strength",
		"Repair is automatic. If the count does not fall, start the stopped nodes or add disk space."},
	{CopiesFillDisks, Warning, 0, "Cluster {site} is low on space and retains superseded objects",
		`Once its disks are full, no new object is stored there. Add disks or nodes. Or restore what you need from "epochstore drain-report --list", and then shorten "epochstore settings --retention".`},
	{ReplicationStalled, Warning, 5 * time.Minute, "Replication from cluster {site} is stalled",
		"Check cluster {peer} for full disks and unavailable shards, and read the logs of cluster {site}."},
	{ObjectsUnshippable, Warning, 15 * time.Minute, "Objects of cluster {site} fail to ship",
		"The nodes' logs name each key and its error."},
	{EpochUndrained, Warning, 15 * time.Minute, "An epoch of cluster {site} is undrained",
		"Keep cluster {site} running on its own disks. It drains without a command."},
	{ClusterRebuilding, Warning, time.Hour, "Cluster {site} is being rebuilt",
		"It cannot be promoted until the copy from cluster {peer} is complete."},
	{ReplicationLagging, Warning, time.Minute, "Replication from cluster {site} is lagging",
		"Compare the link's capacity with the rate of writes."},
	{PackDiskFull, Warning, 5 * time.Minute, "Pack disks of cluster {site} are full",
		"Delete objects, add disks or nodes, or shorten the retention of superseded objects."},
	{HeldCopiesEvicted, Warning, 0, "Cluster {site} has deleted held copies for lack of space",
		`If deletes around the failover must be undone, run "epochstore drain undo" now, while cluster {peer} may still hold them. Add disks or nodes.`},
	{NoSpaceForReplicas, Warning, 15 * time.Minute, "Nodes of cluster {site} have no space for another replica",
		"Enlarge their disks or add nodes."},
	{MasterKeyUnavailable, Warning, 5 * time.Minute, "Nodes at site {site} could not restart, because their master key is unavailable",
		"Restore the key file, or the access to Vault, before any node stops. The nodes keep running meanwhile."},
	{CertificateExpiring, Warning, 0, "Certificates at site {site} expire within 21 days",
		`Run "epochstore certificates renew", or renew them with their own authority, and copy the files to the nodes.`},
	{OperatorCertificateExpiring, Warning, 0, "Certificates of operators expire within 21 days",
		`Replace each with "epochstore certificates issue", or run "epochstore certificates revoke" if it is no longer needed.`},
	{ErasureOverdue, Warning, 2 * time.Hour, "Nodes at site {site} may hold deleted data past the erasure deadline",
		`Run "epochstore compact", which erases it or names the obstacle.`},
	{NotificationsDelayed, Warning, 5 * time.Minute, "Notifications are not being delivered",
		`Repair the target, or give it another address with "epochstore notification-target add". Its events are kept for up to seven days.`},
	{ImportStalled, Warning, 5 * time.Minute, "An import makes no progress",
		`Remove the cause that "epochstore import status" names, and the import resumes by itself. Repeat "epochstore import start" to replace the source's key.`},
	{BucketRevived, Warning, 0, "Deleted buckets were kept after a forced failover",
		"Have each owner delete the bucket, or accept it by setting or deleting its public access block."},
	{BothClustersForced, Warning, 0, "Both clusters were forced before they met",
		`If cluster {site} was forced last, earlier writes have superseded its later ones. Repeat or restore those that the drain report lists as superseded.`},
	{DamageFound, Info, 0, "Checksums have failed in cluster {site}",
		"Damaged data is restored from other copies. Replace the disk if the count keeps rising."},
	{TooFewShards, Info, 0, "Cluster {site} has outgrown its shard count",
		"Further nodes add pack disks and gateways, but no write throughput. The shard count is fixed: for more, copy the data to a deployment with more shards."},
	{PackDiskSlow, Info, 0, "Pack disks of cluster {site} are slow",
		"New fragments avoid them. Replace a disk that stays slow."},
	{Evacuating, Info, 0, "Nodes or disks at site {site} are being removed",
		"Keep them running until their data has moved."},
	{MixedReleases, Info, 0, "The nodes run different releases",
		"Finish the upgrade."},
}
