package builder

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// maxPackBodyCount bounds the records that wait for one pack.
	maxPackBodyCount = 8192
	pollInterval     = 25 * time.Millisecond
	// retryDelay is how long a collector is unavailable after a pack has failed.
	retryDelay = 2 * time.Second
	// The bodies of maxFallbackCount failed packs fill the plain route's window.
	maxFallbackCount = 3
	// releaseTimeout bounds the attempts to release a pack. The peer does so itself after packwriter.HoldTimeout.
	releaseTimeout, releaseInterval = time.Minute, 500 * time.Millisecond
)

// FillTimeouts says when a pack that is not full is built: MaxAge after its first body. If no other pack
// is on its way, whose end would bring further bodies, it is built once none has arrived for Idle.
type FillTimeouts struct{ MaxAge, Idle time.Duration }

// Peer is the leader of the same shard in the other cluster.
type Peer interface {
	ReservePack(ctx context.Context) (Reservation, error)
	// CommitPack opens a pack, so that rows can refer to its extents.
	CommitPack(ctx context.Context, command *shard.CommitPack) error
	// ReleasePack closes a pack, or aborts its reservation.
	ReleasePack(ctx context.Context, number uint64) error
	LogFailure(description string, err error)
}

// Collector gathers the bodies of many requests in packs of one shard. It is safe for concurrent use.
type Collector struct {
	service  *Service
	shard    topology.ShardID
	peer     Peer
	timeouts FillTimeouts

	mutex       sync.Mutex
	filling     *sharedPack
	sealedPacks []*sharedPack // Those that a request still holds, oldest first.
	failedAt    time.Time
}

// sharedPack is a pack with the requests that have added to it. The collector's mutex guards it until it is sealed.
type sharedPack struct {
	job          job
	byteCount    int
	addedAt      time.Time          // Of the latest body.
	requestCount int                // Of those that may still make a row refer to the pack.
	cancel       context.CancelFunc // Called when requestCount returns to zero.
	sealed       chan struct{}

	finished chan struct{} // Closed when extents is final.
	extents  []pack.Extent // Nil after a failure.
}

func (p *sharedPack) isFull() bool {
	return p.byteCount >= PackSize || len(p.job.Bodies) >= maxPackBodyCount
}

// NewCollector returns a collector for a shard that the node leads.
func (s *Service) NewCollector(id topology.ShardID, peer Peer, timeouts FillTimeouts) *Collector {
	return &Collector{service: s, shard: id, peer: peer, timeouts: timeouts}
}

// IsAvailable reports false for a while after a pack has failed.
func (c *Collector) IsAvailable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.failedAt) >= retryDelay
}

// Share is one request's part of a pack.
type Share struct {
	collector  *Collector
	shared     *sharedPack
	start, end int
}

// AddBodies adds at most 2 MiB of bodies to the current pack, in the class of ctx. It does not block. The caller must release the result.
func (c *Collector) AddBodies(ctx context.Context, locators ...shard.BodyLocator) Share {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.filling == nil {
		c.openPackLocked(scheduler.GetClass(ctx))
	}
	shared := c.filling
	start := len(shared.job.Bodies)
	shared.job.Bodies, shared.job.Class = append(shared.job.Bodies, locators...), max(shared.job.Class, scheduler.GetClass(ctx))
	shared.requestCount, shared.addedAt = shared.requestCount+1, time.Now()
	for index := range locators {
		shared.byteCount += int(locators[index].Size)
	}
	if shared.isFull() {
		c.sealPackLocked(shared)
	}
	return Share{c, shared, start, start + len(locators)}
}

// Flush builds the current pack now, because no further body is about to arrive.
func (c *Collector) Flush() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sealPackLocked(c.filling)
}

// WaitForExtents returns one extent for each body, once the pack is durable and open at the peer. An
// extent is empty if its body could not be read, and all are if the pack has failed. The only error is that of ctx.
func (s Share) WaitForExtents(ctx context.Context) ([]pack.Extent, error) {
	select {
	case <-s.shared.finished:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if s.shared.extents == nil {
		return make([]pack.Extent, s.end-s.start), nil
	}
	return s.shared.extents[s.start:s.end], nil
}

// Release is called once the peer has stored the extents in rows, or never will. The last call closes or aborts the pack.
func (s Share) Release() {
	c := s.collector
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s.shared.requestCount--; s.shared.requestCount == 0 {
		s.shared.cancel()
		c.sealPackLocked(s.shared)
		c.sealedPacks = slices.DeleteFunc(c.sealedPacks, func(other *sharedPack) bool { return other == s.shared })
	}
}

func (c *Collector) sealPackLocked(shared *sharedPack) {
	if shared != nil && c.filling == shared {
		c.filling = nil
		c.sealedPacks = append(c.sealedPacks, shared)
		close(shared.sealed)
	}
}

func (c *Collector) openPackLocked(class scheduler.Class) {
	ctx, cancel := context.WithCancel(scheduler.WithClass(c.service.context, min(class, scheduler.ClassIngest)))
	shared := &sharedPack{job: job{Shard: c.shard}, cancel: cancel, sealed: make(chan struct{}), finished: make(chan struct{})}
	if c.filling = shared; !c.service.startGoroutine(func() { c.runPack(ctx, shared) }) {
		close(shared.finished)
	}
}

// runPack ships shared when it is due, and releases it once ctx ends.
func (c *Collector) runPack(ctx context.Context, shared *sharedPack) {
	var numbers []uint64
	for backoff := retryDelay; ; backoff *= 2 {
		race := packRace{Collector: c, shared: shared}
		extents, err := race.shipPack(ctx)
		if shared.extents, numbers = extents, append(numbers, race.numbers...); err == nil || ctx.Err() != nil {
			break
		}
		if c.recordFailure(err); c.waitForFallback(ctx, shared, time.Now().Add(backoff)) {
			break
		}
	}
	shared.job.Bodies = nil
	close(shared.finished)
	for _, number := range numbers {
		c.releasePack(ctx, number)
	}
}

// waitForFallback waits until the plain route can take the bodies of a failed pack. From retryAt on, it reports false
// once packs can be built again. A short failure would otherwise move a whole window of packs to the slower route.
func (c *Collector) waitForFallback(ctx context.Context, shared *sharedPack, retryAt time.Time) bool {
	for !c.isNextFallback(shared) && wait.Sleep(ctx, pollInterval) == nil {
		if time.Until(retryAt) <= 0 && c.IsAvailable() && c.service.meter.GetState() != LinkScarce {
			return false
		}
	}
	return true
}

// isNextFallback reports whether every pack before shared has finished, and fewer than maxFallbackCount of them are on the plain route.
func (c *Collector) isNextFallback(shared *sharedPack) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	fallbackCount := 0
	for _, earlier := range c.sealedPacks {
		if earlier == shared {
			break
		}
		select {
		case <-earlier.finished:
			if earlier.extents == nil {
				fallbackCount++
			}
		default:
			return false
		}
	}
	return fallbackCount < maxFallbackCount
}

func (c *Collector) waitUntilSealed(shared *sharedPack, dueAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.filling == shared && time.Until(dueAt) > 0 && (len(c.sealedPacks) > 0 || time.Since(shared.addedAt) < c.timeouts.Idle) {
		c.mutex.Unlock()
		select {
		case <-shared.sealed:
		case <-time.After(pollInterval):
		}
		c.mutex.Lock()
	}
	c.sealPackLocked(shared)
}

func (c *Collector) recordFailure(err error) {
	if errors.Is(err, errLinkScarce) { // The LinkMeter says when to try again.
		return
	}
	c.peer.LogFailure("write a pack to the other cluster", err)
	if !errors.Is(err, errHelperFailed) { // The next job goes to another replica.
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.failedAt = time.Now()
	}
}

// releasePack waits until ctx ends, and then releases a pack at the peer. It outlasts the leader's term.
func (c *Collector) releasePack(ctx context.Context, number uint64) {
	<-ctx.Done()
	ctx, cancel := context.WithTimeout(scheduler.WithClass(c.service.context, scheduler.ClassIngest), releaseTimeout)
	defer cancel()
	for c.peer.ReleasePack(ctx, number) != nil {
		if wait.Sleep(ctx, releaseInterval) != nil {
			return
		}
	}
}
