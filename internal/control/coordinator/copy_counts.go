package coordinator

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// planCopyCounts lists the standby's shards without a backlog whose number of retained copies has changed, and reports whether any has risen.
// The loss of any other shard needs a write-off anyway.
func (v *view) planCopyCounts() (command control.RecordRetainedCopies, hasRisen bool) {
	c := v.configuration
	command.Cluster = c.GetPrimary().GetPeer()
	cluster, reports := c.Clusters[command.Cluster], v.getShards(command.Cluster)
	for shard := topology.ShardID(0); int(shard) < c.ShardCount && c.ClusterVersion >= release.VersionKeyUnits; shard++ {
		report, found := reports[shard]
		isCurrent := found && report.RestoredIncarnation == cluster.Restores[shard].Incarnation
		if recorded := cluster.CopyCounts[shard]; isCurrent && report.Backlog.Objects == 0 && report.CopyCount != recorded {
			command.Shards = append(command.Shards, control.ShardCopyCount{Shard: shard, Incarnation: cluster.GetShardIncarnation(shard), CopyCount: report.CopyCount})
			hasRisen = hasRisen || report.CopyCount > recorded
		}
	}
	return command, hasRisen
}
