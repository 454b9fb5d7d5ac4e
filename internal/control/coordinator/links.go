package coordinator

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// publishLinkPenalties keeps the penalties of the replicas on node current until ctx ends.
func (c *Coordinator) publishLinkPenalties(ctx context.Context, node topology.NodeID, host *multiraft.Host) {
	for ctx.Err() == nil {
		configuration, failedLinks := c.client.GetConfiguration(), c.client.ListFailedLinks()
		age, isKnown := c.client.GetConfigurationAge()
		penalties := map[multiraft.GroupID]multiraft.LinkPenalty{}
		for _, group := range host.ListGroups() {
			id, isFit := group.GetID(), isKnown && age < controlrpc.LeaseDuration // A shard whose leader cannot report counts as failed.
			if id.IsControl() {
				penalties[id], isFit = multiraft.LinkPenalty(len(failedLinks)), mayReachControlQuorum(configuration, node, failedLinks)
			} else {
				penalties[id] = countShardLinks(configuration, node.GetSite(), topology.ShardID(id), failedLinks)
			}
			penalties[id] += countLocalLinks(node.GetSite(), failedLinks) * multiraft.LocalLinkPenalty
			if !isFit {
				penalties[id] += multiraft.UnfitLeaderPenalty
			}
		}
		host.SetLinkPenalties(penalties)
		_ = wait.Sleep(ctx, planInterval)
	}
}

// mayReachControlQuorum reports whether node could win an election, if the witness's relay reaches the other cluster.
func mayReachControlQuorum(c *control.Configuration, node topology.NodeID, failedLinks []topology.NodeID) bool {
	hasRelay := len(control.SubtractNodes(c.ListNodeIDs(topology.Witness), failedLinks)) > 0
	return c.GetVoterSet().HasQuorum(func(voter topology.NodeID) bool {
		return !slices.Contains(failedLinks, voter) || (hasRelay && transport.AreInOppositeClusters(node, voter))
	})
}

// countShardLinks returns how many of peers the leader of a shard at site needs: every gateway of its cluster, and the other cluster's replicas.
// Counting only the present leader there would make both clusters move their leaders away from a failed link, and then both back.
func countShardLinks(c *control.Configuration, site topology.Site, shard topology.ShardID, peers []topology.NodeID) (linkCount multiraft.LinkPenalty) {
	for _, peer := range peers {
		if peer.GetSite() == site || slices.Contains(c.Clusters[site.GetPeer()].Placement[shard], peer) {
			linkCount++
		}
	}
	return linkCount
}

// countLocalLinks returns how many of peers are at site.
func countLocalLinks(site topology.Site, peers []topology.NodeID) (linkCount multiraft.LinkPenalty) {
	for _, peer := range peers {
		if peer.GetSite() == site {
			linkCount++
		}
	}
	return linkCount
}

// hasFailedLink reports whether the latest report of node lists its link to peer as failed.
func (v *view) hasFailedLink(node, peer topology.NodeID) bool {
	return slices.Contains(v.reports[node].FailedLinks, peer)
}

// isReachable reports whether node is alive and the leader can call it, directly or through the witness's relay.
// A renewal shows only the opposite direction.
func (v *view) isReachable(node topology.NodeID) bool {
	canRelay := func(witness topology.NodeID) bool { return v.isAlive(witness) && !v.hasFailedLink(witness, node) }
	return v.isAlive(node) && (!v.hasFailedLink(v.leader, node) ||
		(transport.AreInOppositeClusters(v.leader, node) && slices.ContainsFunc(v.configuration.ListNodeIDs(topology.Witness), canRelay)))
}

// isCutFromCluster reports whether no other live node of its cluster has a link to node, although two of them have one to each other.
func (v *view) isCutFromCluster(node topology.NodeID) bool {
	if len(v.reports[node].FailedLinks) == 0 {
		return false
	}
	others := slices.DeleteFunc(v.configuration.ListNodeIDs(node.GetSite()), func(other topology.NodeID) bool { return other == node || !v.isAlive(other) })
	hasLinkToOthers := func(from topology.NodeID) bool {
		return slices.ContainsFunc(others, func(to topology.NodeID) bool { return to != from && !v.hasFailedLink(from, to) })
	}
	return !slices.ContainsFunc(others, func(other topology.NodeID) bool { return !v.hasFailedLink(other, node) }) && slices.ContainsFunc(others, hasLinkToOthers)
}
