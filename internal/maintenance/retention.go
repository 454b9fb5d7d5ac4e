package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	retentionInterval = 2 * time.Second
	// One node's clock dates a drain. A date that is more than maxDrainDateLead in the future is ignored.
	maxDrainDateLead = 24 * time.Hour
)

// expireRetained starts the retention period of each epoch that has gained a drain log
// row or a retained copy, and deletes both once the period has ended.
func (w *worker) expireRetained(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	for _, period := range w.Shard.ListRetentionPeriods() {
		if err := w.advanceRetention(ctx, period); err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) advanceRetention(ctx context.Context, period shard.RetentionPeriod) error {
	configuration := w.options.GetConfiguration()
	if configuration.HasUndrainedEpoch() { // A retained copy cannot be restored yet.
		return nil
	}
	now, err := w.options.Control.ReadMajorityTime(ctx)
	switch {
	case err != nil:
		return err
	case period.StartedAt == 0:
		if err := w.removeImplicitVersions(ctx, configuration, period.Epoch); err != nil {
			return err
		}
		return w.Commit(ctx, &shard.StartRetention{Epoch: period.Epoch, Time: now.Latest.UnixMilli()})
	case !hasRetentionEnded(configuration, period, now.Earliest):
		return nil
	}
	// The standby has no lease to show that it knows the current epochs and settings.
	if configuration, err = w.options.Control.Refresh(ctx); err != nil || !hasRetentionEnded(configuration, period, now.Earliest) {
		return err
	}
	return w.expireEpoch(ctx, period)
}

// hasRetentionEnded counts from the drain if that is later than period.StartedAt, as it can be if release 1.1.0 started the period.
func hasRetentionEnded(configuration *control.Configuration, period shard.RetentionPeriod, now time.Time) bool {
	startedAt := time.UnixMilli(period.StartedAt)
	for _, record := range configuration.Epochs {
		if record.Epoch <= period.Epoch && record.DrainedAt.After(startedAt) && record.DrainedAt.Before(now.Add(maxDrainDateLead)) {
			startedAt = record.DrainedAt
		}
	}
	return !configuration.HasUndrainedEpoch() && now.Sub(startedAt) > configuration.Settings.GetRetention()
}

func (w *worker) expireEpoch(ctx context.Context, period shard.RetentionPeriod) error {
	var from []byte
	return commitPlannedCommands(ctx, w, func() (command *shard.ExpireRetention, err error) {
		command, from, err = w.Shard.PlanExpiry(period, from)
		return command, err
	})
}
