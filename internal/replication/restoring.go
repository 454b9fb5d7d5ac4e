package replication

import (
	"context"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
)

// mayOffer holds back the offers of a restored shard. Its dirty list may name changes that
// were shipped and overwritten long ago, which the peer would report as superseded and the shard
// would retain. A peer that is being restored too needs the offers first.
func (w *worker) mayOffer() bool {
	return w.isReconciled() || w.options.GetConfiguration().Clusters[w.cluster.GetPeer()].IsRestoring(w.ID)
}

func (w *worker) waitUntilReconciled(ctx context.Context) error {
	for !w.mayOffer() {
		if err := wait.Sleep(ctx, retryDelay); err != nil {
			return err
		}
	}
	return nil
}

// areUnreadableBodiesWrittenOff reports whether a complete copy to the peer is under way that must not wait for an unreadable body.
func (w *worker) areUnreadableBodiesWrittenOff() bool {
	if !w.options.GetConfiguration().Clusters[w.cluster.GetPeer()].HasBodyWriteOff(w.ID) {
		return false
	}
	status, err := w.Shard.GetStatus()
	return err == nil && status.IsCopying
}

func (w *worker) isReconciled() bool {
	return w.Shard.IsReconciled(w.Group.GetStatus().GetIncarnation())
}
