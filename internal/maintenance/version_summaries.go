package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
)

const summaryInterval = time.Second

// summarizeVersions adds the versions that predate a shard's version summaries to them. It has work only once in a shard's life.
func (w *worker) summarizeVersions(ctx context.Context) error {
	if w.options.GetConfiguration().ClusterVersion < release.VersionSettledKeys {
		return nil
	}
	return commitPlannedCommands(scheduler.WithClass(ctx, scheduler.ClassMaintenance), w, w.Shard.PlanSummaries)
}
