package coordinator

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// backlogInterval is the time between commits of the shards' backlogs.
const backlogInterval = 500 * time.Millisecond

// commitBacklogs replicates the reported backlogs if they have changed. A silent shard keeps its last one.
func (c *Coordinator) commitBacklogs(ctx context.Context, v *view, wallTime time.Time) {
	if !v.hasAwaitedReports() {
		return // A new leader has no reports from the nodes yet.
	}
	stored := v.backlogs
	next := control.Backlogs{Sequence: stored.Sequence + 1, Shards: map[topology.Site][]control.Backlog{}}
	for _, site := range topology.Clusters {
		backlogs, reports := slices.Clone(stored.Shards[site]), v.getShards(site)
		if len(reports) == v.configuration.ShardCount {
			backlogs = make([]control.Backlog, len(reports))
		}
		for shard := range backlogs {
			if report, found := reports[topology.ShardID(shard)]; found {
				backlogs[shard] = report.Backlog
			} else if backlogs[shard].SilentSince.IsZero() {
				backlogs[shard].SilentSince = wallTime.Add(-reportLifetime).UTC()
			}
		}
		next.Shards[site] = backlogs
	}
	if maps.EqualFunc(stored.Shards, next.Shards, slices.Equal) {
		return
	}
	if err := c.server.CommitBacklogs(ctx, next); err != nil {
		c.logger.Debug("backlogs not committed", "error", err)
	}
}
