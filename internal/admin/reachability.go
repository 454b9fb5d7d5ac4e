package admin

import (
	"slices"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxViewAge is below the lease duration, so a view counts as outdated before a later epoch can be active.
const maxViewAge = controlrpc.LeaseDuration * 4 / 5

// ClusterState is what the observer can tell about a cluster.
type ClusterState string

// The states of a cluster.
const (
	ClusterPrimary = ClusterState(controlrpc.RolePrimary)
	ClusterStandby = ClusterState(controlrpc.RoleStandby)
	ClusterFenced  = ClusterState(controlrpc.RoleFenced)
	// ClusterDown is the control group's conclusion. A cluster that only fails to answer the observer is ClusterUnknown.
	ClusterDown    ClusterState = "down"
	ClusterUnknown ClusterState = "unknown"
)

func isRecentContact(ageSeconds *float64) bool {
	return ageSeconds != nil && *ageSeconds < maxViewAge.Seconds()
}

// assessView sets ViewAgeSeconds and IsViewOutdated from Nodes.
func (s *Status) assessView() {
	for _, node := range s.Nodes {
		if age := node.ViewAgeSeconds; age != nil && (s.ViewAgeSeconds == nil || *age < *s.ViewAgeSeconds) {
			s.ViewAgeSeconds = age
		}
	}
	reachableVoteCount, voteCount := s.countReachableVotes()
	s.IsViewOutdated = !isRecentContact(s.ViewAgeSeconds) && 2*reachableVoteCount <= voteCount
}

func (s *Status) deriveClusterState(site topology.Site) ClusterState {
	cluster := s.Clusters[site]
	hasControlContact := slices.ContainsFunc(s.listNodes(site), func(node *NodeStatus) bool { return isRecentContact(node.ViewAgeSeconds) })
	switch {
	case isRecentContact(s.ViewAgeSeconds) && !hasControlContact && len(cluster.UnavailableShards) == s.ShardCount:
		return ClusterDown
	case s.IsViewOutdated || cluster.ReachableNodes == 0:
		return ClusterUnknown
	}
	return ClusterState(cluster.Role)
}

// isLinkDown reports whether, in either direction, most of the shards that have a leader in both clusters get no reply.
func (s *snapshot) isLinkDown() bool {
	return slices.ContainsFunc(topology.Clusters[:], func(site topology.Site) bool {
		pairCount, silentCount := 0, 0
		for id, state := range s.shards[site] {
			if _, hasPeer := s.shards[site.GetPeer()][id]; hasPeer {
				if pairCount++; state.Progress.PeerSilence >= replication.PeerSilenceLimit {
					silentCount++
				}
			}
		}
		return 2*silentCount > pairCount
	})
}
