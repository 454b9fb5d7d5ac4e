package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/release"
)

const usageInterval = 5 * time.Second

// countUsage adds the records that predate a shard's usage counters to them. It has work only once in a shard's life.
func (w *worker) countUsage(ctx context.Context) error {
	ctx = admission.WithClass(ctx, admission.ClassMaintenance)
	return commitPlannedCommands(ctx, w, w.Shard.PlanCount)
}

// summarizeVersions is countUsage for the summaries of versioned objects.
func (w *worker) summarizeVersions(ctx context.Context) error {
	if w.options.GetConfiguration().ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	return commitPlannedCommands(admission.WithClass(ctx, admission.ClassMaintenance), w, w.Shard.PlanSummaries)
}
