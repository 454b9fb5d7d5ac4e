package rowstore

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/storage/compaction"
)

const (
	// maxIndexCompactionBytes bounds what one of Pebble's own compactions rewrites: level 0 and the level below it.
	maxIndexCompactionBytes = 512 << 20
	indexCompactionInterval = 15 * time.Second
	// An index below 1/minIndexShareDivisor of the reserve is not worth compacting.
	minIndexShareDivisor = 16
)

// runIndexSpaceMonitor tells the log how much space the index's compactions need. While the disk is full, it
// also compacts a small index after changes, because few flushes follow that would make Pebble do so.
func (s *Store) runIndexSpaceMonitor(ctx context.Context) {
	var compactedAt time.Time
	var compactedMutationCount uint64
	for wait.Sleep(ctx, compaction.PollInterval) == nil {
		sizeBytes, mutationCount := s.trees.GetSizeBytes(), s.counters.mutations.Load()
		s.log.SetIndexBytes(min(sizeBytes, maxIndexCompactionBytes))
		space := s.log.GetSpace()
		isSizeInRange := space.ReserveBytes/minIndexShareDivisor <= sizeBytes && sizeBytes <= min(space.GetCompactionBudget(), maxIndexCompactionBytes)
		if !s.log.IsFull() || !isSizeInRange || mutationCount == compactedMutationCount || time.Since(compactedAt) < indexCompactionInterval {
			continue
		}
		if err := s.trees.Compact(ctx); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("compaction of the index failed", "error", err)
		}
		compactedAt, compactedMutationCount = time.Now(), mutationCount
	}
}
