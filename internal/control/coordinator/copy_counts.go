package coordinator

import (
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// planCopyCounts lists the standby's shards without a backlog whose number of retained copies has changed. The loss of any
// other shard needs a write-off anyway. isUrgent is set if a number has risen, or if this is the cluster's first complete count.
func (v *view) planCopyCounts() (command control.RecordRetainedCopies, isUrgent bool) {
	c := v.configuration
	command.Cluster = c.GetPrimary().GetPeer()
	cluster, reports, currentCount := c.Clusters[command.Cluster], v.getShards(command.Cluster), 0
	for shard := topology.ShardID(0); int(shard) < c.ShardCount && c.ClusterVersion >= release.VersionKeyUnits; shard++ {
		report, found := reports[shard]
		if !found || report.RestoredIncarnation != cluster.Restores[shard].Incarnation || report.Backlog.Objects > 0 {
			continue
		}
		currentCount++
		if recorded := cluster.CopyCounts[shard]; report.CopyCount != recorded {
			command.Shards = append(command.Shards, control.ShardCopyCount{Shard: shard, Incarnation: cluster.GetShardIncarnation(shard), CopyCount: report.CopyCount})
			isUrgent = isUrgent || report.CopyCount > recorded
		}
	}
	isOwnEpoch := func(record control.EpochRecord) bool { return topology.GetOwner(record.Epoch) == command.Cluster }
	command.IsComplete = !cluster.AreCopiesCounted && currentCount == c.ShardCount && slices.ContainsFunc(c.Epochs, isOwnEpoch) // Only an old primary has copies.
	return command, isUrgent || command.IsComplete
}
