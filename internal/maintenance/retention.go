package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const retentionInterval = 2 * time.Second

// expireRetained starts the retention period of each epoch that has gained a drain log
// row or a retained copy, and deletes both once the period has ended.
func (w *worker) expireRetained(ctx context.Context) (err error) {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	for _, period := range w.Shard.ListRetentionPeriods() {
		switch now := w.options.Now(); {
		case period.StartedAt == 0:
			err = w.Commit(ctx, &shard.StartRetention{Epoch: period.Epoch, Time: now.UnixMilli()})
		case now.Sub(time.UnixMilli(period.StartedAt)) > w.options.GetConfiguration().Settings.GetRetention():
			err = w.expireEpoch(ctx, period)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) expireEpoch(ctx context.Context, period shard.RetentionPeriod) error {
	var from []byte
	return commitPlannedCommands(ctx, w, func() (command *shard.ExpireRetention, err error) {
		command, from, err = w.Shard.PlanExpiry(period, from)
		return command, err
	})
}
