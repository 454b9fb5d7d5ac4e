package replication

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	tombstoneInterval = time.Second
	// unpacedCollections is the number of commands per interval that keep up with users' deletes.
	unpacedCollections = 2
	// collectionSpread is the number of intervals over which the tombstones of a
	// drain are collected, so that they do not slow the shards that still drain.
	collectionSpread = 30
)

// collectTombstones removes the tombstones that no offer can contradict any more.
func (w *worker) collectTombstones(ctx context.Context) error {
	shipped, err := w.getShippedVersion()
	if err != nil {
		return err
	}
	w.mutex.Lock()
	stable := object.MinVersion(shipped, w.peerShipped)
	w.mutex.Unlock()
	if stable.Epoch < w.Shard.GetEpoch() {
		return nil // An older epoch is draining, which is the better use of the CPU.
	}
	for commandCount := range unpacedCollections + w.Shard.GetTombstoneCount()/collectionSpread/shard.MaxTombstonesPerCommand {
		if found, err := w.Shard.HasCollectableTombstones(stable); err != nil || !found {
			return err
		}
		if commandCount >= unpacedCollections {
			if err := w.pacer.wait(ctx, shard.MaxTombstonesPerCommand); err != nil {
				return err
			}
		}
		if err := w.Commit(ctx, &shard.CollectTombstones{Stable: stable}); err != nil {
			return err
		}
	}
	return nil
}
