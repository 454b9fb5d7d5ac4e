package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Health is what the control leader has concluded about one cluster from the nodes' reports.
type Health struct {
	// UnavailableShards lists the shards that have served nothing for several seconds.
	UnavailableShards []topology.ShardID `json:"unavailable_shards,omitempty"`
	// IsFailoverBlocked is set on a failed primary whose last reported lag exceeds
	// Settings.GetMaxFailoverLag. Only an operator then promotes the standby.
	IsFailoverBlocked bool `json:"is_failover_blocked,omitempty"`
	// NodesWithoutSpace lists the nodes whose disks cannot take another replica.
	NodesWithoutSpace []topology.NodeID `json:"nodes_without_space,omitempty"`
	// SlowNodes lists the nodes that are alive but slow, in the order of their detection.
	SlowNodes []SlowNode `json:"slow_nodes,omitempty"`
	// OtherSlowNodes lists the slow nodes that keep their work, because too many are slow.
	OtherSlowNodes []SlowNode `json:"other_slow_nodes,omitempty"`
	// LateNodes lists the nodes of the primary that answer somewhat later than the others. They lose only their
	// leaderships. They are in the order of their detection, and may also be slow.
	LateNodes []topology.NodeID `json:"late_nodes,omitempty"`
}

// Equal reports whether h and other state the same.
func (h Health) Equal(other Health) bool {
	return slices.Equal(h.UnavailableShards, other.UnavailableShards) && h.IsFailoverBlocked == other.IsFailoverBlocked &&
		slices.Equal(h.NodesWithoutSpace, other.NodesWithoutSpace) && slices.Equal(h.SlowNodes, other.SlowNodes) && slices.Equal(h.OtherSlowNodes, other.OtherSlowNodes) &&
		slices.Equal(h.LateNodes, other.LateNodes)
}

// RecordHealth replaces the Health of a cluster.
type RecordHealth struct {
	Cluster topology.Site
	Health  Health
}

// GetClusterVersion implements release.VersionedCommand.
func (r RecordHealth) GetClusterVersion() release.ClusterVersion {
	if len(r.Health.OtherSlowNodes) > 0 || len(r.Health.LateNodes) > 0 {
		return release.VersionSettledKeys
	}
	return release.MinClusterVersion
}

func (r RecordHealth) apply(c *Configuration, _ time.Time) error {
	cluster := c.Clusters[r.Cluster]
	if cluster == nil {
		return newInvalidError("site %q is not a cluster", r.Cluster)
	}
	cluster.Health = r.Health
	return nil
}
