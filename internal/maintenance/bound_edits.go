package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
)

const boundEditInterval = 5 * time.Second

// scanBoundEdits starts the erasure of the values that bound edits have replaced. It has work only once in a shard's life.
func (w *worker) scanBoundEdits(ctx context.Context) error {
	if w.options.GetConfiguration().ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	return commitPlannedCommands(scheduler.WithClass(ctx, scheduler.ClassMaintenance), w, w.Shard.PlanBoundEditScan)
}
