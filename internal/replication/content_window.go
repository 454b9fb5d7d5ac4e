package replication

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler/congestion"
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

// commitWindows limit the received content that a shard has proposed and not yet applied.
type commitWindows struct {
	onPrimary *congestion.Window // Yields to users' writes, which wait behind it in the log.
	onStandby *congestion.Window // Only keeps the log responsive.
}

func newCommitWindows() commitWindows {
	options := congestion.Options{InitialSize: 256 << 10, MaxSize: 12 << 20, InitialRoundTrip: 10 * time.Millisecond}
	onPrimary, onStandby := options, options
	onPrimary.TargetQueueDelay, onPrimary.MaxPause = 10*time.Millisecond, 500*time.Millisecond
	onStandby.TargetQueueDelay = 40 * time.Millisecond
	return commitWindows{onPrimary: congestion.NewWindow(onPrimary), onStandby: congestion.NewWindow(onStandby)}
}

func (w *worker) acquireLink(ctx context.Context, s shipment, byteCount int64) error {
	if s.priority == shard.PriorityUrgent {
		return w.linkWindow.Acquire(ctx, congestion.PriorityUrgent, byteCount)
	}
	return w.linkWindow.Acquire(ctx, congestion.PriorityNormal, byteCount)
}

// proposeContent is propose for a command from the peer's content lane.
func (w *worker) proposeContent(ctx context.Context, data []byte) (any, error) {
	window := w.commitWindows.onStandby
	if w.options.GetConfiguration().GetPrimary() == w.cluster {
		window = w.commitWindows.onPrimary
	}
	release, err := window.AcquireTimed(ctx, int64(len(data)))
	if err != nil {
		return nil, err
	}
	result, err := w.Propose(ctx, data)
	release(err)
	return result, err
}
