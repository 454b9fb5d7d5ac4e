package packing

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

const reclaimRetryDelay, reclaimSpaceTimeout = time.Second, 30 * time.Second

// CompactShard reclaims the dead bytes of a shard's packs, packs every body in its log that
// fits, whatever its age, and erases the names of deleted objects.
func (s *Service) CompactShard(ctx context.Context, id topology.ShardID) error {
	w := s.runner.GetWorker(id)
	if w == nil {
		return multiraft.ErrNotLeader
	}
	if err := w.closeAbandonedPacks(ctx); err != nil {
		return err
	}
	// Reclaiming precedes packing, because it frees space on a full cluster.
	reclaimError := w.reclaimer.reclaimNow(ctx)
	if errors.Is(reclaimError, errUnreadableBodies) {
		reclaimError = nil // Nothing can move them, and the status reports their packs.
	}
	packingError := w.packer.runRound(ctx, &packingRound{endPosition: s.options.Log.GetEndPosition()})
	if errors.Is(packingError, packstore.ErrFull) {
		packingError = nil // The log keeps the live bodies and erases the dead ones, and the status reports the full disks.
	}
	return errors.Join(reclaimError, packingError, w.eraser.eraseNames(ctx, true))
}

// reclaimNow runs a round of aggressivePolicy. The rewrites of all shards share the reserve of full disks, and the packs that they replace are
// deleted later. So it repeats a round that lacks space, until the shard's packs have not shrunk for reclaimSpaceTimeout.
func (r *reclaimer) reclaimNow(ctx context.Context) error {
	for lowestBytes, progressAt := int64(math.MaxInt64), time.Now(); ; {
		_, err := r.runRound(ctx, aggressivePolicy, func() scheduler.Class { return scheduler.GetClass(ctx) })
		if !errors.Is(err, packstore.ErrFull) {
			return err
		}
		if totals, err := r.Shard.GetPackTotals(); err == nil && totals.BodyBytes < lowestBytes {
			lowestBytes, progressAt = totals.BodyBytes, time.Now()
		}
		if time.Since(progressAt) >= reclaimSpaceTimeout || wait.Sleep(ctx, reclaimRetryDelay) != nil {
			return err
		}
	}
}
