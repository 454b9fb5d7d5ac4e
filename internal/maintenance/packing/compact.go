package packing

import (
	"context"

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
	if _, err := w.reclaimer.runRound(ctx, aggressivePolicy, func() scheduler.Class { return scheduler.GetClass(ctx) }); err != nil {
		return err
	}
	if _, _, err := w.packer.packBodies(ctx, s.options.Log.GetEndPosition(), 0); err != nil {
		return err
	}
	return w.eraser.eraseNames(ctx)
}
