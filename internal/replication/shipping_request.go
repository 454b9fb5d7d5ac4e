package replication

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxAwaitedPeerSilence is the silence after which a write no longer waits for the peer.
const maxAwaitedPeerSilence = 4 * heartbeatInterval

// requestShipping is the node's shardrpc.ShippingRequester.
func (s *Service) requestShipping(id topology.ShardID) (peerIncarnation uint32) {
	w := s.runner.GetOrStartWorker(id)
	if w == nil || w.progress.getPeerSilence() >= maxAwaitedPeerSilence {
		return 0
	}
	wait.Notify(w.roundWake)
	return w.identity.ReceiverIncarnation
}

// waitForNextRound waits for delay, or until a write awaits the peer.
func (w *worker) waitForNextRound(ctx context.Context, delay time.Duration, hasFailed bool) error {
	if hasFailed {
		return wait.Sleep(ctx, delay)
	}
	select {
	case <-time.After(delay):
	case <-w.roundWake:
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (m *progressMeter) getPeerSilence() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Since(m.peerReplyAt)
}
