package packing

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	holdInterval          = packwriter.HoldTimeout / 10
	shortHoldInterval     = packwriter.ShortHoldTimeout / 20
	maxObservedHolds      = 4096
	maxReleasesPerCommand = 64
)

// holdCollector aborts the reservations and closes the packs that their writers have
// abandoned. It measures time on the leader's monotonic clock, from zero in each term.
type holdCollector struct {
	*worker
	heldSince map[uint64]time.Time
}

func (c *holdCollector) releaseIdlePacks(ctx context.Context) error {
	numbers, err := c.Shard.ListHeldPacks(maxObservedHolds)
	if err != nil {
		return err
	}
	heldSince := make(map[uint64]time.Time, len(numbers))
	var expired []uint64
	for _, number := range numbers {
		since, isKnown := c.heldSince[number]
		if !isKnown {
			since = time.Now()
		}
		if heldSince[number] = since; time.Since(since) > packwriter.HoldTimeout {
			expired = append(expired, number)
		}
	}
	c.heldSince = heldSince
	return c.releasePacks(ctx, expired)
}

// closeAbandonedPacks closes the packs that stay open for packwriter.ShortHoldTimeout without gaining a body.
func (w *worker) closeAbandonedPacks(ctx context.Context) error {
	referenceCounts := map[uint64]int64{} // By pack number.
	err := w.reclaimer.scanUsages(ctx, func(usage *shard.PackUsage) {
		if usage.IsOpen {
			referenceCounts[usage.Number] = usage.ReferenceCount
		}
	})
	for start := time.Now(); err == nil && len(referenceCounts) > 0 && time.Since(start) < packwriter.ShortHoldTimeout; {
		err = wait.Sleep(ctx, shortHoldInterval)
		for number, count := range referenceCounts {
			if usage, err := w.Shard.GetPackUsage(number); err != nil {
				return err
			} else if !usage.IsOpen || usage.ReferenceCount > count {
				delete(referenceCounts, number)
			}
		}
	}
	if err != nil {
		return err
	}
	return w.releasePacks(ctx, slices.Sorted(maps.Keys(referenceCounts)))
}

func (w *worker) releasePacks(ctx context.Context, numbers []uint64) error {
	for step := range slices.Chunk(numbers, maxReleasesPerCommand) {
		if err := w.Commit(scheduler.WithClass(ctx, scheduler.ClassMaintenance), &shard.ReleasePacks{Numbers: step}); err != nil {
			return err
		}
	}
	return nil
}
