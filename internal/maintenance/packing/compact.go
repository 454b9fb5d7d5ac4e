package packing

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// CompactShard reclaims the dead bytes of a shard's packs, packs every body in its log, whatever
// its age, and erases the names of deleted objects.
func (s *Service) CompactShard(ctx context.Context, id topology.ShardID) error {
	w := s.runner.GetWorker(id)
	if w == nil {
		return multiraft.ErrNotLeader
	}
	if err := w.closeAbandonedPacks(ctx); err != nil {
		return err
	}
	// Reclaiming precedes packing, because it frees space on a full cluster.
	_, reclaimError := w.reclaimer.runRound(ctx, aggressivePolicy, func() scheduler.Class { return scheduler.GetClass(ctx) })
	if errors.Is(reclaimError, errUnreadableBodies) {
		reclaimError = nil // Nothing can move them, and the status reports their packs.
	}
	// This round packs the whole log in the caller's class, so its duration must not limit uploads.
	_, _, packingError := w.packer.packBodies(ctx, s.options.Log.GetEndPosition(), 0, new(uploadLimiter))
	return errors.Join(reclaimError, packingError, w.eraser.eraseNames(ctx, true))
}
