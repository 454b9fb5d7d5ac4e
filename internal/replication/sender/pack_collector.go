package sender

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// A pack is built once it is full, or at most maxPackAge after its first body.
	maxPackAge = 500 * time.Millisecond
	// minShippingCount is the number of packs on their way behind which another would only wait, so it keeps filling.
	minShippingCount = 2
	// urgentPackAge replaces maxPackAge while requests wait for replication.
	urgentPackAge = 25 * time.Millisecond
	// maxPackBodyCount bounds the size of a job.
	maxPackBodyCount = 8192
	// Packs shrink toward minPackSize while they fail or take longer than maxPackDuration, so that a slow link makes steady progress.
	minPackSize     = peer.PackSize / 32
	maxPackDuration = 10 * time.Second
	// minRemainingPackCount makes the packs of a drain over a saturated link shrink toward its end, so that all nodes finish together.
	minRemainingPackCount = 32
	// Packs grow to the size that takes targetPackDuration.
	targetPackDuration = 4 * time.Second
)

// packCollector gathers the bodies of many requests of one pipeline in packs at the peer. It holds only their references.
type packCollector struct {
	worker   *Worker
	priority shard.Priority
	window   *byteWindow // Nil for the offer pipeline, which has maxRunsInFlight.

	shippingCount atomic.Int32 // The packs that are sealed and not yet committed.

	mutex    sync.Mutex
	filling  *sharedPack
	packSize int64
	// streamStart is when the current sequence of packs began, and lastOpening when its latest pack was opened.
	streamStart, lastOpening time.Time
	streamBytes              int64 // Of the sequence's sealed packs.
}

// sharedPack is a pack with the requests that have added to it. The collector's mutex guards it until it is sealed.
type sharedPack struct {
	job          builder.Job
	byteCount    int64
	requestCount int                // Of those that may still make a row refer to the pack.
	cancel       context.CancelFunc // Called when requestCount returns to zero.
	sealed       chan struct{}

	committed chan struct{} // Closed when extents or err is set.
	extents   []pack.Extent
	err       error
}

func (w *Worker) newPackCollector(priority shard.Priority, window *byteWindow) *packCollector {
	c := &packCollector{worker: w, priority: priority, window: window, packSize: peer.PackSize}
	if window != nil { // The whole window is sealed before the first pack shows the rate.
		c.packSize = object.ChunkSize
	}
	return c
}

// packedBodies is one request's part of a pack.
type packedBodies struct {
	collector  *packCollector
	shared     *sharedPack
	start, end int
}

// addBodies adds references to the current pack. The caller must release the result.
func (c *packCollector) addBodies(ctx context.Context, references ...shard.BodyReference) packedBodies {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.filling == nil {
		c.openPackLocked(ctx)
	}
	shared := c.filling
	start := len(shared.job.Bodies)
	shared.job.Bodies, shared.job.Class = append(shared.job.Bodies, references...), max(shared.job.Class, admission.GetClass(ctx))
	shared.requestCount++
	for _, reference := range references {
		shared.job.Sizes, shared.byteCount = append(shared.job.Sizes, uint32(reference.Size)), shared.byteCount+reference.Size
	}
	if shared.byteCount >= c.getSizeLimitLocked() || len(shared.job.Bodies) >= maxPackBodyCount {
		c.sealPackLocked(shared)
	}
	return packedBodies{c, shared, start, start + len(references)}
}

// waitForExtents returns once the pack is durable and open at the peer. An extent is empty if its body could not be read.
func (p packedBodies) waitForExtents(ctx context.Context) ([]pack.Extent, error) {
	select {
	case <-p.shared.committed:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if p.shared.err != nil {
		return nil, p.shared.err
	}
	return p.shared.extents[p.start:p.end], nil
}

// release is called once the peer has stored the extents in rows, or never will. The last call closes or aborts the pack.
func (p packedBodies) release() {
	p.collector.mutex.Lock()
	defer p.collector.mutex.Unlock()
	if p.shared.requestCount--; p.shared.requestCount == 0 {
		p.shared.cancel()
		p.collector.sealPackLocked(p.shared)
	}
}

// flushPack ends the current pack, because no further body is about to arrive.
func (c *packCollector) flushPack() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sealPackLocked(c.filling)
}

func (c *packCollector) sealPackLocked(shared *sharedPack) {
	if shared != nil && c.filling == shared {
		c.filling, c.streamBytes = nil, c.streamBytes+shared.byteCount
		if shared.job.BacklogBytes = c.worker.Shard.GetBacklogBytes(); shared.job.Class == admission.ClassDrain {
			shared.job.BacklogBytes = max(shared.job.BacklogBytes, c.streamBytes) // The nodes that share a backlog also share its end.
		}
		close(shared.sealed)
	}
}

func (c *packCollector) openPackLocked(ctx context.Context) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	shared := &sharedPack{job: builder.Job{Shard: c.worker.ID, Priority: c.priority, IsBulk: c == c.worker.bulkPacks}, cancel: cancel, sealed: make(chan struct{}), committed: make(chan struct{})}
	c.filling = shared
	ageLimit := c.selectAgeLimitLocked()
	if !c.worker.StartGoroutine(func() { c.runPack(ctx, shared, ageLimit) }) {
		shared.err = context.Canceled
		close(shared.committed)
	}
}

// selectAgeLimitLocked returns how long a new pack waits for bodies: as long as they have been arriving
// so far. A short backlog thus ends soon, and a long one makes large packs.
func (c *packCollector) selectAgeLimitLocked() time.Duration {
	now := time.Now()
	if now.Sub(c.lastOpening) > maxPackDuration {
		c.streamStart, c.streamBytes = now, 0
	}
	c.lastOpening = now
	return min(max(now.Sub(c.streamStart), maxPackAge/8), maxPackAge)
}

// getSizeLimitLocked returns the size of a full pack.
func (c *packCollector) getSizeLimitLocked() int64 {
	switch {
	case c.window == nil: // The offer pipeline acknowledges nothing before its first pack, so it starts with small ones.
		return min(max(2*c.streamBytes, minPackSize), c.packSize)
	case c.filling.job.Class == admission.ClassDrain && c.worker.Options.Scheduler.IsLinkLimited():
		return min(max(c.worker.Shard.GetBacklogBytes()/minRemainingPackCount, object.ChunkSize), c.packSize)
	}
	return c.packSize
}

// waitUntilSealed returns when shared is full, or seals it from dueAt on if too few packs are on their way.
func (c *packCollector) waitUntilSealed(shared *sharedPack, dueAt time.Time) {
	for (time.Until(dueAt) > 0 || c.shippingCount.Load() >= minShippingCount) && !c.worker.Options.IsShippingUrgent() {
		select {
		case <-shared.sealed:
			return
		case <-time.After(urgentPackAge):
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sealPackLocked(shared)
}

// runPack ships shared when it is due, and releases it once ctx ends. The first reservation overlaps with the filling.
func (c *packCollector) runPack(ctx context.Context, shared *sharedPack, ageLimit time.Duration) {
	dueAt, transfer := time.Now().Add(ageLimit), packTransfer{worker: c.worker}
	transfer.onAssigned = func(isQueued bool) {
		if c.window != nil {
			c.window.adaptSize(shared.byteCount, isQueued, getMinWindowBytes(&shared.job))
		}
	}
	defer transfer.releaseReservations()
	reservation, err := transfer.reservePack(ctx)
	if c.waitUntilSealed(shared, dueAt); err == nil {
		start := time.Now()
		shared.job.Reservation = reservation
		var result builder.Result
		c.shippingCount.Add(1)
		result, err = transfer.shipPack(admission.WithClass(ctx, shared.job.Class), shared.job)
		c.shippingCount.Add(-1)
		if shared.extents = result.Extents; ctx.Err() == nil {
			c.adaptPackSize(shared.byteCount, time.Since(start), err)
		}
	}
	shared.err, shared.job.Bodies = err, nil
	close(shared.committed)
	<-ctx.Done()
}

// adaptPackSize learns from a pack of byteCount bytes that has ended with err after duration.
func (c *packCollector) adaptPackSize(byteCount int64, duration time.Duration, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil || duration > maxPackDuration {
		c.packSize = max(c.packSize/2, minPackSize)
		return
	}
	feasibleSize := float64(byteCount) * targetPackDuration.Seconds() / duration.Seconds()
	c.packSize = max(c.packSize, int64(min(feasibleSize, peer.PackSize)))
}
