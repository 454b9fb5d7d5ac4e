package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const usageInterval = 5 * time.Second

// countUsage adds the records that predate a shard's usage counters to them. It has work only once in a shard's life.
func (w *worker) countUsage(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	for {
		var command *shard.CountUsage
		err := w.options.Scheduler.RunSlice(ctx, func() (err error) {
			command, err = w.Shard.PlanCount()
			return err
		})
		if err != nil || command == nil {
			return err
		}
		if err := w.Commit(ctx, command); err != nil {
			return err
		}
	}
}
