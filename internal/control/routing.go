package control

import (
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// GetShardCount returns ShardCount.
func (c *Configuration) GetShardCount() int { return c.ShardCount }

// CountNodes returns the number of nodes of site.
func (c *Configuration) CountNodes(site topology.Site) (count int) {
	for _, node := range c.Nodes {
		if node.ID.GetSite() == site {
			count++
		}
	}
	return count
}

// ListPossibleReplicas returns the desired replicas of shard, preferred leader first, and then the departing ones.
func (c *Cluster) ListPossibleReplicas(shard topology.ShardID) []topology.NodeID {
	return slices.Concat(c.Placement[shard], c.Departing[shard])
}

// ListPossibleReplicas is Cluster.ListPossibleReplicas for site.
func (c *Configuration) ListPossibleReplicas(site topology.Site, shard topology.ShardID) []topology.NodeID {
	return c.Clusters[site].ListPossibleReplicas(shard)
}

// GetRestoreIncarnation returns the incarnation of the latest restore of shard in site, or zero if it had none.
func (c *Configuration) GetRestoreIncarnation(site topology.Site, shard topology.ShardID) uint32 {
	return c.Clusters[site].Restores[shard].Incarnation
}
