package control

import (
	"iter"
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// NodeWatermarks holds the log positions that each node has reported as durable.
type NodeWatermarks map[topology.NodeID]multiraft.Watermarks

// MergeWatermarks returns the later of each watermark in w and other. It modifies neither.
func (w NodeWatermarks) MergeWatermarks(other NodeWatermarks) NodeWatermarks {
	merged := NodeWatermarks{}
	maps.Copy(merged, w)
	for node, watermarks := range other {
		merged[node] = multiraft.Watermarks{}
		merged[node].Merge(w[node])
		merged[node].Merge(watermarks)
	}
	return merged
}

// ListNewShards returns the shards of site for which fewer than a quorum of replicas have a watermark beyond the initial entry. They would
// form a new group on empty disks. It omits shards that may hold data without one: after a restore, and after a forced failover unless site is being rebuilt.
func (s *MachineState) ListNewShards(site topology.Site) (shards []multiraft.GroupID) {
	c, cluster := s.Configuration, s.Configuration.Clusters[site]
	if cluster == nil || (c.GetGeneration() > 0 && !cluster.Rebuilding) || c.ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	for shard, replicas := range cluster.InitialPlacement {
		id := multiraft.GroupID(shard)
		hasQuorum := func(nodes iter.Seq[topology.NodeID]) bool {
			watermarkCount := 0
			for node := range nodes {
				if node.GetSite() == site && s.Watermarks[node][id].Compare(multiraft.GetLowestWatermark()) >= 0 && !c.IsRetired(node) {
					watermarkCount++
				}
			}
			return 2*watermarkCount > len(replicas)
		}
		// The initial replicas spare most shards the scan of all nodes.
		if c.GetRestoreIncarnation(site, topology.ShardID(shard)) == 0 && !hasQuorum(slices.Values(replicas)) && !hasQuorum(maps.Keys(s.Watermarks)) {
			shards = append(shards, id)
		}
	}
	return shards
}

// AddStandbyWatermarks gives the standby implied watermarks in c, the first Configuration of a new control group, unless its shards
// may be new. areWatermarksLost means that no watermark of the replaced group was found; otherwise a standby without one has never run.
func (c *Configuration) AddStandbyWatermarks(areWatermarksLost bool) {
	standby := c.GetPrimary().GetPeer()
	// A deployment reaches release.VersionKeyUnits only after the nodes of both clusters have run.
	hasRun := (areWatermarksLost && c.ClusterVersion >= release.VersionKeyUnits) || c.Clusters[standby].Incarnation > 1
	if hasRun && !c.Clusters[standby].Rebuilding {
		c.SeedWatermarks = c.SeedWatermarks.MergeWatermarks(c.getImpliedWatermarks(standby))
	}
}

// getImpliedWatermarks returns watermarks that hold without any report: each shard of the
// cluster at site, which must have run, has committed an entry, so its empty replicas are not a new group.
func (c *Configuration) getImpliedWatermarks(site topology.Site) NodeWatermarks {
	if !c.HasServed {
		return nil
	}
	implied := NodeWatermarks{}
	for shard, replicas := range c.Clusters[site].InitialPlacement {
		for _, node := range replicas {
			if implied[node] == nil {
				implied[node] = multiraft.Watermarks{}
			}
			implied[node][multiraft.GroupID(shard)] = multiraft.GetLowestWatermark()
		}
	}
	return implied
}
