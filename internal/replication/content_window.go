package replication

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/congestion"
	"github.com/epochstore/epochstore/internal/shard"
)

// Content passes two windows, because either the link or the receiver's disks
// can be the bottleneck (journal/bulk-windows.md).

// newLinkWindow returns the limit on the content that a node has in flight to
// the other cluster. Heartbeats probe its queue, in which offers wait too.
func newLinkWindow() *congestion.Window {
	// MaxSize allows a node 1.6 Gbit/s at a round trip of 60 ms.
	return congestion.NewWindow(congestion.Options{
		InitialSize: 1 << 20, MaxSize: 12 << 20, InitialRoundTrip: requestTimeout, TargetQueueDelay: 50 * time.Millisecond,
	})
}

// newCommitWindow returns the limit on the received content that a shard has
// proposed and not yet applied. Users' writes wait behind it in the log.
func newCommitWindow() *congestion.Window {
	return congestion.NewWindow(congestion.Options{
		InitialSize: 256 << 10, MaxSize: 12 << 20, InitialRoundTrip: 10 * time.Millisecond, TargetQueueDelay: 10 * time.Millisecond,
	})
}

func (w *worker) acquireLink(ctx context.Context, s shipment, byteCount int64) error {
	if s.priority == shard.PriorityUrgent {
		return w.linkWindow.Acquire(ctx, congestion.PriorityUrgent, byteCount)
	}
	return w.linkWindow.Acquire(ctx, congestion.PriorityNormal, byteCount)
}

// proposeContent is propose for a command from the peer's content lane.
func (w *worker) proposeContent(ctx context.Context, data []byte) (any, error) {
	if err := w.commitWindow.Acquire(ctx, congestion.PriorityNormal, int64(len(data))); err != nil {
		return nil, err
	}
	start := time.Now()
	result, err := w.propose(ctx, data)
	if err != nil {
		w.commitWindow.Release(int64(len(data)))
		return nil, err
	}
	w.commitWindow.ReleaseWithRoundTrip(int64(len(data)), time.Since(start))
	return result, nil
}
