package maintenance

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	tombstoneInterval = time.Second
	sweepInterval     = time.Second
	// tombstonesPerCommand is about one scheduler slice of lookups that miss the row cache.
	tombstonesPerCommand = 64
	// maxTombstoneDeferral bounds the wait of a drained shard for the others, whose drain may have stalled.
	maxTombstoneDeferral = 10 * time.Second
)

// collectTombstones removes the tombstones that no offer can contradict any more.
func (w *worker) collectTombstones(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	stable, err := w.getStableVersion()
	if err != nil {
		return err
	}
	if stable.Epoch < w.Shard.GetEpoch() { // A drain is the better use of the CPU.
		w.deferralStart = time.Time{}
		return nil
	}
	configuration := w.options.GetConfiguration()
	command, err := w.planCollection(configuration, stable, w.options.Now().UnixMilli(), tombstonesPerCommand)
	if errors.Is(err, ErrCatalogBehind) {
		return nil
	}
	if err := w.storeStableVersion(ctx, stable, configuration); err != nil {
		return err
	}
	if w.defersTombstones() {
		return nil
	}
	for {
		command.Time = w.options.Now().UnixMilli()
		if found, err := w.Shard.HasCollectableTombstones(command); err != nil || !found {
			return err
		}
		if err := w.Commit(ctx, command); err != nil {
			return err
		}
		if err := w.settleLongHistories(ctx); err != nil { // The next tombstone may await that.
			return err
		}
	}
}

const keySliceInterval = time.Second

// settleLongHistories finishes the settlements that were too long for the commands that began them.
func (w *worker) settleLongHistories(ctx context.Context) error {
	return commitPlannedCommands(scheduler.WithClass(ctx, scheduler.ClassMaintenance), w, w.Shard.PlanAnyKeySlice)
}

// defersTombstones reports whether the shard has just drained, while others have not. The drain has made all
// of its tombstones collectable at once, and their lookups would compete with the last shards.
func (w *worker) defersTombstones() bool {
	if !w.options.GetConfiguration().HasUndrainedEpoch() {
		w.deferralStart = time.Time{}
		return false
	}
	if w.deferralStart.IsZero() {
		w.deferralStart = time.Now()
	}
	return time.Since(w.deferralStart) < maxTombstoneDeferral
}

// storeStableVersion commits stable once per leadership, if either cluster has rebuilt or restored the shard.
// A copy lacks the tombstones that its source had collected, and the stored stable version stands for them.
func (w *worker) storeStableVersion(ctx context.Context, stable object.Version, configuration *control.Configuration) error {
	if w.hasStoredStable.Load() || stable.Epoch == 0 {
		return nil
	}
	for _, cluster := range configuration.Clusters {
		if cluster.GetShardIncarnation(w.ID) > 1 {
			err := w.RaiseStableVersion(ctx, configuration, stable, w.options.Now().UnixMilli())
			w.hasStoredStable.Store(err == nil)
			return err
		}
	}
	return nil
}

// requeueTombstones returns the tombstones that closed imports have kept to the collection.
func (w *worker) requeueTombstones(ctx context.Context) error {
	if w.options.GetConfiguration().ImportRevision == 0 {
		return nil
	}
	return commitPlannedCommands(scheduler.WithClass(ctx, scheduler.ClassMaintenance), w, func() (*shard.RequeueTombstones, error) {
		return w.Shard.PlanRequeue(w.options.GetConfiguration().ListImportingBuckets())
	})
}

// sweepPrefixes merges the prefix tombstones into the records under them, in one pass in key order.
func (w *worker) sweepPrefixes(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	for from := (object.Key{}); ; {
		command := shard.SweepPrefixes{Time: w.options.Now().UnixMilli(), ClusterVersion: w.options.GetConfiguration().ClusterVersion}
		err := w.options.Scheduler.RunSlice(ctx, func() (err error) {
			command.Steps, err = w.Shard.PlanSweep(from)
			return err
		})
		if err != nil || len(command.Steps) == 0 {
			return err
		}
		if command.Stable, err = w.getStableVersion(); err != nil {
			return err
		}
		if err := w.Commit(ctx, &command); err != nil {
			return err
		}
		from = command.Steps[len(command.Steps)-1].Prefix
	}
}

// getStableVersion returns zero until a restored shard is reconciled. Its stored stable version shows which purges it has merged.
func (w *worker) getStableVersion() (object.Version, error) {
	if !w.Shard.IsReconciled(w.Group.GetStatus().GetIncarnation()) {
		return object.Version{}, nil
	}
	return w.options.GetStableVersion(w.ID)
}
