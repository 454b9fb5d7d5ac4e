package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// AwaitsCopy reports whether shard is being restored or rebuilt from the peer.
func (c *Cluster) AwaitsCopy(shard topology.ShardID) bool {
	return c.Rebuilding || c.IsRestoring(shard)
}

// HasBodyWriteOff reports whether shard awaits a copy that may omit the bodies that the peer cannot read.
func (c *Cluster) HasBodyWriteOff(shard topology.ShardID) bool {
	return c.AwaitsCopy(shard) && slices.Contains(c.BodyWriteOffs, shard)
}

func (c *Cluster) removeFinishedWriteOffs() {
	c.BodyWriteOffs = slices.DeleteFunc(c.BodyWriteOffs, func(shard topology.ShardID) bool { return !c.AwaitsCopy(shard) })
}

// WriteOffBodies lets the current restore or rebuild of Shards end without the bodies that the peer of Cluster cannot read.
type WriteOffBodies struct {
	Cluster topology.Site
	Shards  []topology.ShardID
}

// GetClusterVersion implements release.VersionedCommand.
func (WriteOffBodies) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (w WriteOffBodies) apply(c *Configuration, _ time.Time) error {
	cluster := c.Clusters[w.Cluster]
	if cluster == nil {
		return newInvalidError("site %q is not a cluster", w.Cluster)
	}
	cluster.BodyWriteOffs = slices.Compact(slices.Sorted(slices.Values(slices.Concat(cluster.BodyWriteOffs, w.Shards))))
	cluster.removeFinishedWriteOffs()
	return nil
}
