package maintenance

import (
	"context"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// firstEvictionShare is the share of a shard's held copies that the first step of a shortage evicts. Each further step doubles it.
	firstEvictionShare = 1.0 / 8
	// evictionDelay is how long a shortage must last before each step. It covers the reports of garbage, and
	// the checkpoints and the dropping of blobs that free amounts too small to be reported.
	evictionDelay = 15 * time.Second
	// evictionResetDelay is the time without a shortage after which the next one starts with firstEvictionShare again.
	evictionResetDelay = time.Minute
)

// expireHeld deletes the held copies whose retention has ended.
func (w *worker) expireHeld(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	for _, hold := range w.Shard.ListHolds() {
		hasExpired, err := w.hasHoldExpired(ctx, hold)
		if err == nil && hasExpired {
			_, err = w.releaseHeld(ctx, shard.ReleaseHeld{Epoch: hold.Epoch, Below: hold.NextSequence})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *worker) hasHoldExpired(ctx context.Context, hold shard.Hold) (bool, error) {
	configuration := w.options.GetConfiguration()
	if configuration.HasUndrainedEpoch() {
		return false, nil
	}
	now, err := w.options.Control.ReadMajorityTime(ctx)
	if err != nil || !configuration.HasHoldExpired(hold.Epoch, now.Earliest) {
		return false, err
	}
	// The standby has no lease to show that it knows the current epochs and settings.
	configuration, err = w.options.Control.Refresh(ctx)
	return err == nil && configuration.HasHoldExpired(hold.Epoch, now.Earliest), err
}

// releaseHeld deletes the held copies that template selects, and returns their number.
func (w *worker) releaseHeld(ctx context.Context, template shard.ReleaseHeld) (copyCount int, _ error) {
	var from []byte
	for {
		var command *shard.ReleaseHeld
		err := w.options.Scheduler.RunSlice(ctx, func() (err error) {
			command, from, err = w.Shard.PlanHeldRelease(template, from)
			return err
		})
		if err == nil && (command.IsLast || len(command.RowKeys) > 0) {
			copyCount += len(command.RowKeys)
			err = w.Commit(ctx, command)
		}
		if err != nil || command.IsLast {
			return copyCount, err
		}
	}
}

// heldEvictor deletes held copies, oldest first, while Options.NeedsEviction holds. It never deletes a superseded change.
// An undo stores each body a second time, so it can cause the shortage. So that it does not evict its own sources,
// it pauses the eviction, and the copies that it has made redundant are released instead.
type heldEvictor struct {
	*worker
	share float64 // Of the latest eviction; zero after evictionResetDelay.
	// neededSince is the start of the current shortage or its latest step, and zero without one. neededAt is its latest observation.
	neededSince, neededAt time.Time
}

func (e *heldEvictor) evictIfSpaceIsLow(ctx context.Context) error {
	holds := e.Shard.ListHolds()
	if len(holds) == 0 || !e.options.NeedsEviction(e.Group) {
		if e.neededSince = (time.Time{}); time.Since(e.neededAt) >= evictionResetDelay {
			e.share = 0
		}
		return nil
	}
	if e.neededAt = time.Now(); e.neededSince.IsZero() {
		e.neededSince = e.neededAt
	}
	if time.Since(e.neededSince) < evictionDelay {
		return nil
	}
	ctx = scheduler.WithClass(ctx, scheduler.ClassIngest)
	err := e.releaseRedundantCopies(ctx, holds)
	if err == nil && !e.Shard.IsEvictionPaused(time.Now()) {
		err = e.evictOldestCopies(ctx, holds)
	}
	if err == nil {
		e.neededSince = time.Now()
	}
	return err
}

func (e *heldEvictor) releaseRedundantCopies(ctx context.Context, holds []shard.Hold) error {
	for _, hold := range holds {
		copyCount, err := e.releaseHeld(ctx, shard.ReleaseHeld{Epoch: hold.Epoch, Below: hold.NextSequence, IsRedundant: true})
		if copyCount > 0 {
			e.Shard.PauseEviction(time.Now())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *heldEvictor) evictOldestCopies(ctx context.Context, holds []shard.Hold) error {
	share := min(max(2*e.share, firstEvictionShare), 1)
	for _, template := range planEviction(holds, share) {
		template.EvictedAt = e.options.Now().UnixMilli()
		if _, err := e.releaseHeld(ctx, template); err != nil {
			return err
		}
		e.Logger.Warn("evicted held copies because the disks are full", "epoch", template.Epoch, "share", share)
	}
	e.share = share
	return nil
}

// planEviction selects the oldest share of the sequence numbers that holds may still use.
func planEviction(holds []shard.Hold, share float64) (templates []shard.ReleaseHeld) {
	countSequences := func(hold shard.Hold) uint64 {
		if hold.CopyCount == 0 {
			return 0
		}
		return hold.NextSequence - hold.EvictedBelow
	}
	var totalCount uint64
	for _, hold := range holds {
		totalCount += countSequences(hold)
	}
	remainingCount := uint64(math.Ceil(share * float64(totalCount)))
	for _, hold := range holds {
		if count := min(remainingCount, countSequences(hold)); count > 0 {
			templates = append(templates, shard.ReleaseHeld{Epoch: hold.Epoch, Below: hold.EvictedBelow + count})
			remainingCount -= count
		}
	}
	return templates
}
