package coordinator

import (
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// holdRecordInterval limits the records of positions that rise with every delete, because every node stores each.
const holdRecordInterval = 5 * time.Second

// planHoldPositions returns nil unless the held copies of a shard have changed. A shard's first copy of an epoch, and its first eviction, are recorded at once.
// It covers the primary too, which may be lost just after a switchover.
func (v *view) planHoldPositions() control.Command {
	c := v.configuration
	if c.ClusterVersion < release.VersionRecoveryRules {
		return nil
	}
	for _, site := range topology.Clusters {
		cluster, reports, command := c.Clusters[site], v.getShards(site), control.RecordHeldCopies{Cluster: site}
		isDue := v.wallTime.Sub(cluster.HoldsRecordedAt).Abs() >= holdRecordInterval
		for shard := range topology.ShardID(c.ShardCount) {
			report, found := reports[shard]
			if recorded := cluster.HoldPositions[shard]; found && report.RestoredIncarnation == cluster.Restores[shard].Incarnation && report.HoldPosition != recorded {
				command.Shards = append(command.Shards, control.ShardHoldPosition{Shard: shard, Incarnation: cluster.GetShardIncarnation(shard), Position: report.HoldPosition})
				isDue = isDue || report.HoldPosition.Epoch != recorded.Epoch || report.HoldPosition.HasEvicted != recorded.HasEvicted
			}
		}
		if isDue && len(command.Shards) > 0 {
			return command
		}
	}
	return nil
}
