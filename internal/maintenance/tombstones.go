package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	tombstoneInterval = time.Second
	sweepInterval     = time.Second
	// tombstonesPerCommand is about one scheduler slice of lookups that miss the row cache.
	tombstonesPerCommand = 64
	// After a scan of the drain logs, the collection pauses for drainLogPauseFactor times its duration, up to maxDrainLogPause.
	drainLogPauseFactor = 20
	maxDrainLogPause    = 10 * time.Second
)

// collectTombstones removes the tombstones that no offer can contradict any more.
func (w *worker) collectTombstones(ctx context.Context) error {
	ctx = admission.WithClass(ctx, admission.ClassMaintenance)
	stable, err := w.getStableVersion()
	if err != nil || stable.Epoch < w.Shard.GetEpoch() { // A drain is the better use of the CPU.
		return err
	}
	var scanDuration time.Duration
	// The purges that are queued later await the next scan of the drain logs.
	head, tail := w.Shard.GetTombstoneRange()
	for isScanned := false; head < tail; head, _ = w.Shard.GetTombstoneRange() {
		command := &shard.CollectTombstones{Stable: stable, Time: w.options.Now().UnixMilli(), Limit: min(tail-head, tombstonesPerCommand)}
		if found, err := w.Shard.HasCollectableTombstones(command); err != nil {
			return err
		} else if !found {
			break
		}
		if start := time.Now(); !isScanned {
			if err := w.erasePurgedKeys(ctx); err != nil {
				return err
			}
			isScanned, scanDuration = true, time.Since(start)
		}
		if err := w.Commit(ctx, command); err != nil {
			return err
		}
	}
	return wait.Sleep(ctx, min(drainLogPauseFactor*scanDuration, maxDrainLogPause))
}

// erasePurgedKeys removes the keys that the present prefix tombstones cover from the drain logs.
func (w *worker) erasePurgedKeys(ctx context.Context) (err error) {
	if !w.Shard.MayLogPurgedKeys() || w.options.GetConfiguration().ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	for next := []byte{}; next != nil && err == nil; {
		var command shard.ErasePurgedKeys
		err = w.options.Scheduler.RunSlice(ctx, func() (err error) {
			command, next, err = w.Shard.PlanPurgedKeyErasure(next)
			return err
		})
		if err == nil && len(command.RowKeys) > 0 {
			err = w.Commit(ctx, &command)
		}
	}
	return err
}

// sweepPrefixes merges the prefix tombstones into the records under them, in one pass in key order.
func (w *worker) sweepPrefixes(ctx context.Context) error {
	ctx = admission.WithClass(ctx, admission.ClassMaintenance)
	for from := (object.Key{}); ; {
		command := shard.SweepPrefixes{Time: w.options.Now().UnixMilli()}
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
