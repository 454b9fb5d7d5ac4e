package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler"
)

const usageInterval = 5 * time.Second

// countUsage adds the records that predate a shard's usage counters to them. It has work only once in a shard's life.
func (w *worker) countUsage(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	return commitPlannedCommands(ctx, w, w.Shard.PlanCount)
}
