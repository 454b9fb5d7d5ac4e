package control

import (
	"maps"

	"github.com/epochstore/epochstore/internal/multiraft"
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

// getImpliedWatermarks returns watermarks that hold without any report: each shard of a
// primary that has served has committed an entry, so its empty replicas are not a new group.
func (c *Configuration) getImpliedWatermarks() NodeWatermarks {
	if !c.HasServed {
		return nil
	}
	implied := NodeWatermarks{}
	for shard, replicas := range c.Clusters[c.GetPrimary()].InitialPlacement {
		for _, node := range replicas {
			if implied[node] == nil {
				implied[node] = multiraft.Watermarks{}
			}
			implied[node][multiraft.GroupID(shard)] = multiraft.GetLowestWatermark()
		}
	}
	return implied
}
