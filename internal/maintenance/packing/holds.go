package packing

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/packwriter"
)

const (
	holdInterval          = packwriter.HoldTimeout / 10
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
	for step := range slices.Chunk(expired, maxReleasesPerCommand) {
		if err := c.Commit(scheduler.WithClass(ctx, scheduler.ClassMaintenance), &shard.ReleasePacks{Numbers: step}); err != nil {
			return err
		}
	}
	return nil
}
