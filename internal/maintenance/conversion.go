package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
)

const conversionInterval = time.Second

// convertRecords adds the records that predate a shard's version summaries, its digest and its lifetime indexes to them. It has work only once in a shard's life.
func (w *worker) convertRecords(ctx context.Context) error {
	if w.options.GetConfiguration().ClusterVersion < release.VersionSettledKeys {
		return nil
	}
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	if err := commitPlannedCommands(ctx, w, w.Shard.PlanSummaries); err != nil {
		return err
	}
	if err := commitPlannedCommands(ctx, w, w.Shard.PlanDigest); err != nil || w.options.GetConfiguration().ClusterVersion < release.VersionRecoveryRules {
		return err
	}
	return commitPlannedCommands(ctx, w, w.Shard.PlanLifetimeIndexes)
}
