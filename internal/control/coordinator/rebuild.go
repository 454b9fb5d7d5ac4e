package coordinator

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// rebuildTargets holds the version through which the source of each rebuilt shard must ship after its complete copy.
// A write during the copy can remove a version that the copy then lacks, and its successor follows in the backlog.
// The targets are not stored: another control leader takes later ones.
type rebuildTargets map[shardAddress]rebuildTarget

type shardAddress struct {
	cluster topology.Site
	shard   topology.ShardID
}

type rebuildTarget struct {
	incarnation uint32         // Of the rebuilt shard.
	version     object.Version // Of the source, in its first report of the complete copy.
	isShipped   bool
}

// observeReports sets the target of each shard whose copy is complete, and records those that have shipped.
func (t rebuildTargets) observeReports(v *view) {
	for _, site := range topology.Clusters {
		cluster := v.configuration.Clusters[site]
		if !cluster.Rebuilding {
			continue
		}
		for shard, report := range v.getShards(site.GetPeer()) {
			address, incarnation := shardAddress{site, shard}, cluster.GetShardIncarnation(shard)
			if report.CopiedIncarnation != uint64(incarnation) {
				delete(t, address)
				continue
			}
			target, found := t[address]
			if !found || target.incarnation != incarnation {
				target = rebuildTarget{incarnation: incarnation, version: report.Version}
			}
			target.isShipped = target.isShipped || !target.version.After(report.Shipped)
			t[address] = target
		}
	}
}

// areShipped reports whether the source of every shard of cluster has reached its target.
func (t rebuildTargets) areShipped(c *control.Configuration, cluster topology.Site) bool {
	for shard := range topology.ShardID(c.ShardCount) {
		if !t[shardAddress{cluster, shard}].isShipped {
			return false
		}
	}
	return true
}
