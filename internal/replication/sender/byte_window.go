package sender

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/replication/peer"
)

// byteWindow limits the content that has been admitted and is not yet durable at the peer. It grows while packs find idle
// nodes to build them, so that one shard can use every node's share of the link, and shrinks when they only queue.
type byteWindow struct {
	available *semaphore.Weighted

	mutex  sync.Mutex
	size   int64
	excess int64 // The bytes that remain to be withheld since the window has shrunk.
}

// maxWindowBytes keeps about 50 nodes busy.
const maxWindowBytes = 64 * peer.PackSize

// minInlineWindowBytes covers a pack that fills, one on the link, one that is written, and a burst.
const minInlineWindowBytes = 4 * peer.PackSize

// getMinWindowBytes returns the least window of the collector of job. In steady replication, inline bodies overtake the bulk ones that they queue with.
func getMinWindowBytes(job *builder.Job) int64 {
	if job.Class == admission.ClassIngest && !job.IsBulk {
		return minInlineWindowBytes
	}
	return MinContentWindow
}

func newByteWindow() *byteWindow {
	w := &byteWindow{available: semaphore.NewWeighted(maxWindowBytes), size: MinContentWindow}
	w.available.TryAcquire(maxWindowBytes - w.size)
	return w
}

func (w *byteWindow) acquireBytes(ctx context.Context, byteCount int64) error {
	return w.available.Acquire(ctx, byteCount)
}

func (w *byteWindow) releaseBytes(byteCount int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.releaseBytesLocked(byteCount)
}

// releaseBytesLocked withholds a negative byteCount from later releases.
func (w *byteWindow) releaseBytesLocked(byteCount int64) {
	released := max(byteCount-w.excess, 0)
	w.excess += released - byteCount
	w.available.Release(released)
}

// adaptSize learns from a pack of byteCount bytes that has been assigned to a node. Only a window that is in use may grow.
func (w *byteWindow) adaptSize(byteCount int64, isQueued bool, minSize int64) {
	if isQueued {
		byteCount = -byteCount
	} else if w.available.TryAcquire(peer.PackSize) {
		w.available.Release(peer.PackSize)
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	size := min(max(w.size+byteCount, minSize), maxWindowBytes)
	w.releaseBytesLocked(size - w.size)
	w.size = size
}
