package replication

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/scheduler"
)

const (
	// A pack of received bodies is written once it has packSize bytes, or at most maxPackAge after its first body.
	packSize   = 8 << 20
	maxPackAge = 500 * time.Millisecond
	// urgentPackAge replaces maxPackAge while requests wait for replication.
	urgentPackAge = 25 * time.Millisecond
	// minPackedBacklogBytes is the sender's backlog from which bodies bypass the receiver's log.
	// A smaller one would wait for maxPackAge and then make a small pack.
	minPackedBacklogBytes = packSize / 2
	// packRetryDelay is how long bodies go through the log after a pack found too few disks.
	packRetryDelay = 10 * time.Second
)

// packBuffer has room for the request that completes a pack, and for the manifest.
type packBuffer [packSize + 2*object.ChunkSize]byte

var packBuffers = sync.Pool{New: func() any { return new(packBuffer) }}

// packCollector gathers the bodies of many requests from the peer in packs of one shard.
type packCollector struct {
	writer     *packwriter.Writer
	isUrgent   func() bool
	goroutines *sync.WaitGroup
	// unavailableAt is when a pack last failed with packstore.ErrUnavailable.
	unavailableAt atomic.Pointer[time.Time]

	lock    chan struct{} // A semaphore that guards the rest, and the pack of filling.
	filling *sharedPack
	// streamStart is when the current sequence of packs began, and lastOpening when its latest pack was opened.
	streamStart, lastOpening time.Time
}

// sharedPack is a pack with the requests that have added to it.
type sharedPack struct {
	*packwriter.Pack
	class     scheduler.Class // The lowest of its requests.
	filled    chan struct{}
	committed chan struct{} // Closed when err is set.
	err       error
	requests  sync.WaitGroup // Those that may still make a row refer to the pack.
}

// isAvailable reports false while too many pack disks appear to be down. The shard may still have a quorum.
func (c *packCollector) isAvailable() bool {
	unavailableAt := c.unavailableAt.Load()
	return unavailableAt == nil || time.Since(*unavailableAt) >= packRetryDelay
}

// storeBodies calls add with a pack, and returns once that pack is durable and committed. Unless it
// fails, the caller stores the extents in rows and then calls release. ctx must outlive the request.
func (c *packCollector) storeBodies(ctx context.Context, add func(*packwriter.Pack)) (release func(), err error) {
	shared, err := c.addBodies(ctx, add)
	if err != nil {
		return nil, err
	}
	if <-shared.committed; shared.err != nil {
		shared.requests.Done()
		return nil, shared.err
	}
	return shared.requests.Done, nil
}

func (c *packCollector) addBodies(ctx context.Context, add func(*packwriter.Pack)) (*sharedPack, error) {
	c.lock <- struct{}{}
	defer func() { <-c.lock }()
	shared := c.filling
	if shared == nil {
		buffer := packBuffers.Get().(*packBuffer)
		opened, err := c.writer.Open(ctx, buffer[:])
		if err != nil {
			packBuffers.Put(buffer)
			return nil, err
		}
		shared = &sharedPack{Pack: opened, filled: make(chan struct{}), committed: make(chan struct{})}
		c.filling = shared
		ageLimit := c.selectAgeLimit()
		c.goroutines.Go(func() { c.commitPack(ctx, shared, buffer, ageLimit) })
	}
	shared.requests.Add(1)
	shared.class = max(shared.class, scheduler.GetClass(ctx))
	if add(shared.Pack); shared.GetSize() >= packSize {
		c.filling = nil
		close(shared.filled)
	}
	return shared, nil
}

// waitUntilFilled reports false if shared becomes due before it is full.
func (c *packCollector) waitUntilFilled(shared *sharedPack, ageLimit time.Duration) bool {
	for start := time.Now(); ; {
		select {
		case <-shared.filled:
			return true
		case <-time.After(urgentPackAge):
			if c.isUrgent() || time.Since(start) >= ageLimit {
				return false
			}
		}
	}
}

// selectAgeLimit returns how long a new pack waits for bodies: as long as they have been arriving
// so far. A short backlog thus ends soon, and a long one makes large packs.
func (c *packCollector) selectAgeLimit() time.Duration {
	now := time.Now()
	if now.Sub(c.lastOpening) > 4*maxPackAge {
		c.streamStart = now
	}
	c.lastOpening = now
	return min(max(now.Sub(c.streamStart), maxPackAge/8), maxPackAge)
}

// commitPack writes shared when it is due, and closes it after its requests.
func (c *packCollector) commitPack(ctx context.Context, shared *sharedPack, buffer *packBuffer, ageLimit time.Duration) {
	if !c.waitUntilFilled(shared, ageLimit) {
		c.lock <- struct{}{}
		if c.filling == shared {
			c.filling = nil
		}
		<-c.lock
	}
	shared.err = shared.Commit(scheduler.WithClass(ctx, shared.class), pack.QuorumStrength)
	if errors.Is(shared.err, packstore.ErrUnavailable) {
		c.unavailableAt.Store(new(time.Now()))
	}
	packBuffers.Put(buffer)
	close(shared.committed)
	shared.requests.Wait()
	_ = shared.Close(ctx) // If this fails, the leader closes the pack after packwriter.HoldTimeout.
}
