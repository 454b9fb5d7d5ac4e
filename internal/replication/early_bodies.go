package replication

import (
	"context"
	"sync"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// Only passFinal defers entries, so the content pipeline has no work during a round's early passes. Meanwhile, the bodies
// that those skip use the link. As after a pull, their entries stay dirty, and passFinal learns that the peer has them.

const (
	// maxQueuedEarlyBodies lasts for several seconds on a scarce link.
	maxQueuedEarlyBodies = 1024
	// maxEarlyBodiesInFlight, and a size of at most one chunk, bound the bytes that precede the first deferred correction.
	maxEarlyBodiesInFlight = 32
)

// queueEarlyBody lets runEarlyBodies ship entry if its body travels alone. A version is left out, because it may have to wait for a correction. It does not block.
func (w *worker) queueEarlyBody(entry *shard.DirtyEntry) {
	if entry.Key.GetNamespace() == object.NamespaceObjects && entry.Content == shard.ContentPut && entry.Size > maxAttachedBodySize && entry.Size <= object.ChunkSize {
		select {
		case w.earlyBodies <- entry.Key:
		default:
		}
	}
}

// runEarlyBodies ships the objects of queueEarlyBody, and discards them once the content pipeline has entries.
func (w *worker) runEarlyBodies(ctx context.Context) {
	var shipments sync.WaitGroup
	defer shipments.Wait()
	for slots := make(chan struct{}, maxEarlyBodiesInFlight); wait.AcquireSlot(ctx, slots) == nil; {
		select {
		case <-ctx.Done():
			return
		case key := <-w.earlyBodies:
			if w.Shard.GetDeferredCount() == 0 && w.shipments.promoteKey(key, shard.PriorityNormal) {
				shipments.Go(func() { w.shipKey(ctx, key, nil, slots) })
			} else {
				<-slots
			}
		}
	}
}
