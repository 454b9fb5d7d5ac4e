package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

func (d *diagnoser) checkCluster(site topology.Site) {
	cluster := d.status.Clusters[site]
	// Without a control leader no failover can help, and a pending epoch is one in progress.
	canFailOver := isRecentContact(d.status.ViewAgeSeconds) && d.status.Pending == nil
	if site == d.status.Primary && canFailOver && (cluster.State == ClusterDown || cluster.State == ClusterFenced) {
		d.addFailoverProblem(problem.NoPrimary, site, fmt.Sprintf("Cluster %s holds no lease for epoch %d.", site, d.status.Epoch))
	}
	if site == d.status.Primary && cluster.IsFailoverBlocked {
		d.addFailoverProblem(problem.FailoverBlocked, site, "The lag exceeds max-failover-lag. "+d.status.DescribeUnshipped(site))
	}
	d.addNodeProblem(problem.DisksOutdated, site, func(node *NodeStatus) string {
		return formatIf(node.StaleReplicas > 0, "Running without committed writes")
	})
	d.addNodeProblem(problem.WritesLost, site, func(node *NodeStatus) string {
		return formatIf(node.DivergedReplicas > 0, "Holding the only copy")
	})
	switch {
	case len(cluster.AwaitedNodes) > 0 && cluster.ReachableNodes > 0:
		d.addProblem(problem.WatermarksMissing, site, "Only the nodes %v, which missed the forced failover, may know whether its disks are old. Its shards neither serve nor ship.", cluster.AwaitedNodes)
		d.checkReachability(site)
	case cluster.State == ClusterDown:
		d.addProblem(problem.ClusterDown, site, "None of its shards reports to the control group. %s %s", d.status.DescribeUnshipped(site), d.status.DescribeUnshipped(site.GetPeer()))
	case cluster.ReachableNodes == 0:
		d.addProblem(problem.ClusterUnreachable, site, "None of its nodes answers here, but the control group has not found it down.")
	default:
		d.checkReachability(site)
		d.checkShards(site)
		d.checkPacks(site)
		d.checkShardCount(site)
	}
}

func (d *diagnoser) checkShardCount(site topology.Site) {
	staying := slices.DeleteFunc(d.status.listNodes(site), func(node *NodeStatus) bool { return node.IsLeaving })
	if shortage := placement.DescribeShardShortage(len(staying), d.status.ShardCount); shortage != "" {
		d.addProblem(problem.TooFewShards, site, "%s", shortage)
	}
}

// addFailoverProblem adds a problem whose action suggests a failover, unless the standby could not serve every key.
func (d *diagnoser) addFailoverProblem(kind problem.Kind, site topology.Site, detail string) {
	found, peer := problem.New(kind, site, nil, detail), site.GetPeer()
	if standby := d.status.Clusters[peer]; len(standby.UnknownShards) > 0 {
		found.Action = fmt.Sprintf("Restore cluster %s. Cluster %s cannot replace it yet: %d of its %d shards have no reachable leader.", site, peer, len(standby.UnknownShards), d.status.ShardCount)
	} else if standby.Rebuilding || standby.Reconciling {
		found.Action = fmt.Sprintf("Restore cluster %s. Cluster %s cannot replace it, because it lacks a complete copy.", site, peer)
	}
	d.problems = append(d.problems, found)
}

func (d *diagnoser) checkReachability(site topology.Site) {
	d.addNodeProblem(problem.NodeDown, site, func(node *NodeStatus) string { return formatIf(!node.IsReachable, "Unreachable") })
	d.addNodeProblem(problem.NodeIsolated, site, func(node *NodeStatus) string {
		return formatIf(node.IsReachable && isRecentContact(d.status.ViewAgeSeconds) && !isRecentContact(node.ViewAgeSeconds), "Without contact")
	})
	d.checkLinks(site)
}

func subtractShards(shards, removed []topology.ShardID) []topology.ShardID {
	return slices.DeleteFunc(slices.Clone(shards), func(id topology.ShardID) bool { return slices.Contains(removed, id) })
}

func (d *diagnoser) checkShards(site topology.Site) {
	cluster := d.status.Clusters[site]
	if shards := cluster.RestoringShards; len(shards) > 0 {
		d.addProblem(problem.ShardsRestoring, site, "Shards %v of %s are being restored from %s.", shards, site, site.GetPeer())
	}
	if shards := subtractShards(cluster.UnavailableShards, cluster.RestoringShards); len(shards) > 0 {
		d.addProblem(problem.ShardsUnavailable, site, "Shards %v of %s are unavailable. %s%s", shards, site, d.describeAbsentReplicas(site, shards), d.status.DescribeUnshipped(site))
	}
	if shards := subtractShards(cluster.UnknownShards, slices.Concat(cluster.RestoringShards, cluster.UnavailableShards)); len(shards) > 0 {
		d.addProblem(problem.ShardsUnknown, site, "The state of shards %v is unknown.", shards)
	}
	if cluster.DegradedShards > 0 {
		d.addProblem(problem.ShardsDegraded, site, "%s", d.describeCopies(site))
	}
}

// describeAbsentReplicas names the nodes for which those of shards wait whose other replicas are reachable.
func (d *diagnoser) describeAbsentReplicas(site topology.Site, shards []topology.ShardID) (sentences string) {
	for _, node := range d.status.listNodes(site) {
		waiting := slices.DeleteFunc(slices.Clone(shards), func(id topology.ShardID) bool { return d.status.Clusters[site].absentReplicas[id] != node.ID })
		if len(waiting) > 0 {
			sentences += fmt.Sprintf("Start %s: shards %v wait for it, because their running replicas may have missed writes. ", node.ID, waiting)
			if d.status.ClusterVersion >= release.VersionSettledKeys {
				sentences += fmt.Sprintf(`If it is lost for good and the other nodes are on their own disks, run "epochstore shard resume --without %s", which gives up no write. `, node.ID)
			}
		}
	}
	return sentences
}

func (d *diagnoser) describeCopies(site topology.Site) string {
	var sentences []string
	for copyCount, shardCount := range d.status.Clusters[site].ShardsByCopyCount[:placement.ReplicaCount] {
		if shardCount > 0 {
			sentences = append(sentences, fmt.Sprintf("%d of %d shards have %d of %d copies.", shardCount, d.status.ShardCount, copyCount, placement.ReplicaCount))
		}
	}
	for _, node := range d.status.listNodes(site) {
		if node.IsReachable && node.CompleteReplicas < node.AssignedReplicas {
			sentences = append(sentences, fmt.Sprintf("%s has rebuilt %d of %d replicas, and stored %s since it started.",
				node.ID, node.CompleteReplicas, node.AssignedReplicas, humanize.Bytes(node.LogWrittenBytes)))
		}
	}
	return strings.Join(sentences, " ")
}

func (d *diagnoser) checkPacks(site topology.Site) {
	packs := d.status.Clusters[site].reportedPacks
	formatShare := func(count int64) string { return humanize.Comma(count) + " of " + humanize.Comma(packs.PackCount) }
	if packs.UnreadablePacks > 0 {
		d.addProblem(problem.PacksUnreadable, site, "%s packs have too few fragments.", formatShare(packs.UnreadablePacks))
	}
	if packs.CriticalPacks > 0 {
		d.addProblem(problem.PacksWithoutRedundancy, site, "%s packs cannot lose another fragment.", formatShare(packs.CriticalPacks))
	}
	if packs.DegradedPacks > 0 {
		d.addProblem(problem.PacksDegraded, site, "%s packs lack a fragment, with %s left to repair.", formatShare(packs.DegradedPacks), humanize.Bytes(uint64(packs.DegradedBytes)))
	} else if !packs.IsAtFullStrength {
		d.addProblem(problem.PacksDegraded, site, "Some fragments are on a disk that is unreachable or has not finished its inventory.")
	}
}
