package coordinator

import (
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// nodesPerMove paces rebalancing: a cluster copies one shard at a time for
// every nodesPerMove nodes.
const nodesPerMove = 8

// planMembership returns the next step towards a placement in which every
// replica and vote is on a reachable member and the load is even.
func planMembership(v *view) control.Command {
	c := v.configuration
	if c.Pending != nil || !v.hasAwaitedReports() {
		return nil // A new leader has no reports from the nodes yet.
	}
	if command := planVoters(v); command != nil {
		return command
	}
	for _, node := range c.Leaving {
		if c.IsEvacuated(node) {
			return control.RetireNode{ID: node}
		}
	}
	for _, site := range []topology.Site{c.GetPrimary(), c.GetPrimary().GetPeer()} {
		if command := planShards(v, site); command != nil {
			return command
		}
	}
	return nil
}

func planVoters(v *view) control.Command {
	c := v.configuration
	voters := chooseVoterSet(v)
	switch {
	case len(voters.Nodes) >= placement.MinVoterCount && !voters.Equal(c.GetVoterSet()):
		return control.SetVoters{Revision: c.Revision, Voters: voters.Nodes, IsWitnessWeighted: voters.IsWitnessWeighted}
	case len(c.DepartingVoters) > 0 && haveSameNodes(v.controlVoters, c.Voters) && haveSameNodes(v.controlTargetVoters, c.Voters):
		return control.FinishVoterChange{Revision: c.Revision}
	}
	return nil
}

// chooseVoterSet returns three votes at each site if all sites are available, and otherwise up to five voters with one vote each.
func chooseVoterSet(v *view) multiraft.VoterSet {
	c := v.configuration
	available := slices.DeleteFunc(slices.Clone(c.Nodes), func(node topology.Node) bool {
		// A silent voter keeps its vote for the repair delay. A silent learner would hold up the other moves for that long.
		hasVote := slices.Contains(c.Voters, node.ID) && slices.Contains(v.controlVoters, node.ID)
		return v.isEvacuating(node.ID) || (!v.mayGainVote(node.ID) && !hasVote)
	})
	// A silent witness gains no votes, because a quorum would need more of the running nodes.
	mayWeighWitness := c.IsWitnessWeighted || slices.ContainsFunc(c.ListNodeIDs(topology.Witness), v.mayGainVote)
	if c.ClusterVersion >= release.VersionSettledKeys && mayWeighWitness {
		if voters, found := placement.ChooseWeightedVoters(available, c.Voters, c.GetPrimary()); found {
			return multiraft.VoterSet{Nodes: voters, IsWitnessWeighted: true}
		}
	}
	return multiraft.VoterSet{Nodes: placement.ChooseVoters(available, c.Voters, c.GetPrimary())}
}

func planShards(v *view, site topology.Site) control.Command {
	c := v.configuration
	cluster, reports := c.Clusters[site], v.getShards(site)
	activeMoveCount := 0
	for shard := range cluster.Departing {
		report, hasLeader := reports[shard]
		// After a cancellation, a report from before the move has the right voters too, although the
		// group may have come to depend on the departing replica. So only a leader that knows the placement counts.
		isCurrent := haveSameNodes(report.TargetVoters, cluster.Placement[shard])
		if isCurrent && haveSameNodes(report.Voters, cluster.Placement[shard]) {
			return control.FinishMove{Revision: c.Revision, Cluster: site, Shard: shard}
		}
		if move, found := planCancellation(v, site, report); isCurrent && found {
			return control.SetReplicas{Revision: c.Revision, Cluster: site, Move: move}
		}
		// A move that cannot proceed must not block the others.
		if hasLeader && !slices.ContainsFunc(cluster.Placement[shard], v.isEvacuating) {
			activeMoveCount++
		}
	}
	nodes := c.ListNodes(site)
	if activeMoveCount*nodesPerMove >= len(nodes) {
		return nil
	}
	targets := slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool { return !v.isReachable(node.ID) || v.isEvacuating(node.ID) })
	withoutSpace := v.listNodesWithoutSpace(site)
	withSpace := slices.DeleteFunc(slices.Clone(targets), func(node topology.Node) bool { return slices.Contains(withoutSpace, node.ID) })
	if command := planEvacuation(v, site, reports, withSpace); command != nil {
		return command
	}
	// Balancing is optional, so it waits until the cluster is healthy.
	isHealthy := len(reports) == c.ShardCount && !slices.ContainsFunc(nodes, func(node topology.Node) bool { return !v.isReachable(node.ID) && !v.isEvacuating(node.ID) })
	move, found := placement.PlanBalance(cluster.Placement, targets, withoutSpace...)
	if !found || !isHealthy || cluster.Departing[move.Shard] != nil {
		return nil
	}
	return control.SetReplicas{Revision: c.Revision, Cluster: site, Move: move}
}

// planEvacuation moves one replica from a lost or leaving node to one of targets.
func planEvacuation(v *view, site topology.Site, reports controlrpc.ShardReports, targets []topology.Node) control.Command {
	cluster := v.configuration.Clusters[site]
	for index, replicas := range cluster.Placement {
		shard := topology.ShardID(index)
		if _, hasLeader := reports[shard]; !hasLeader {
			continue // Only a leader can change a group's membership.
		}
		for _, from := range replicas {
			// A shard makes one move at a time, unless a replica that is lost, or leaving and down, may be blocking it.
			isLeaving := slices.Contains(v.configuration.Leaving, from)
			if (v.isLost(from) && !v.isReturning(site)) || (isLeaving && (cluster.Departing[shard] == nil || !v.isReachable(from))) {
				if move, found := placement.PlanReplacement(cluster.Placement, v.configuration.ListNodes(site), shard, from, targets); found {
					return control.SetReplicas{Revision: v.configuration.Revision, Cluster: site, Move: move, IsRepair: !isLeaving}
				}
			}
		}
	}
	return nil
}

// planCancellation undoes the unfinished move of a shard if the node that it repairs
// has returned, or if the copy is about to fill the disk of its target.
func planCancellation(v *view, site topology.Site, report controlrpc.ShardReport) (placement.Move, bool) {
	c, shard := v.configuration, report.Shard
	cluster, nodes := c.Clusters[site], c.ListNodes(site)
	for _, target := range cluster.Placement[shard] {
		if slices.Contains(report.Voters, target) {
			continue
		}
		sources := slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool {
			hasReturned := slices.Contains(cluster.Repairing, shard) && v.isAlive(node.ID) && !v.isEvacuating(node.ID)
			return !slices.Contains(report.Voters, node.ID) || (!hasReturned && !v.isNearlyFull(target))
		})
		if move, found := placement.PlanReplacement(cluster.Placement, nodes, shard, target, sources); found {
			return move, true
		}
	}
	return placement.Move{}, false
}

func haveSameNodes(x, y []topology.NodeID) bool {
	return slices.Equal(slices.Sorted(slices.Values(x)), slices.Sorted(slices.Values(y)))
}
