package replication

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bloom/v3"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// pullLane carries the pulls whose replies may hold a large body.
	pullLane = transport.LaneBulk
	// probeLane carries only short messages between the clusters, so that none waits behind a body.
	probeLane = transport.LaneRequest
	// maxPullWait covers an election in the other cluster, and keeps a request under one second.
	maxPullWait = 950 * time.Millisecond
	// availabilityCheckInterval is how often a waiting request checks that the peer's shard is still available.
	availabilityCheckInterval = probeInterval / 4
	// hedgeDelay is the time after which a pull is repeated on probeLane, so that a delete or a revocation does not wait for bodies.
	hedgeDelay = maxPullWait / 3
	// pullTimeout ends a pull for which no request waits any longer.
	pullTimeout = 15 * time.Second
	// maxPullsInFlight bounds the memory of one shard's replies. Further pulls wait.
	maxPullsInFlight = 128
	// maxPullRoundTrips lets a pull fetch a record, then the version for which that waits, then the record again.
	maxPullRoundTrips = 3
)

// puller merges single objects from the peer's backlog while the shard's cluster is the primary and an
// earlier epoch of the peer is undrained. It implements shardrpc.Puller. All its state is soft: a pull is an
// offer that arrives early, and the peer's dirty entry remains until the drain reaches it.
type puller struct {
	worker *worker
	epoch  object.Epoch // The current one. Only changes of earlier epochs are pulled.
	keys   staleKeySet
	slots  chan struct{} // One element per pull that has been sent.
	// overdueCount is the number of pulls on pullLane that have outlasted maxPullWait. No other joins their queue.
	overdueCount atomic.Int32

	mutex    sync.Mutex
	inFlight map[object.Key]*pull
	// isStalled means that no pull has succeeded within maxPullWait since the start of a wait that timed out.
	// A peer with a hung disk still answers probes.
	isStalled        bool
	lastTimelyPullAt time.Time
}

// pull is the transfer of one object, which all requests for it share.
type pull struct {
	done   chan struct{} // Closed when result is set.
	result shardrpc.PullResult
}

func (s *Service) mayPull(configuration *control.Configuration) bool {
	return configuration.HasUndrainedEpoch() && configuration.GetPrimary() == s.cluster
}

// findPuller is the node's shardrpc.PullerLookup. It also serves the first request of a term.
func (s *Service) findPuller(id topology.ShardID) shardrpc.Puller {
	if !s.mayPull(s.options.GetConfiguration()) {
		return nil
	}
	if w := s.runner.GetOrStartWorker(id); w != nil {
		if p := w.updatePuller(); p != nil {
			return p
		}
	}
	return nil
}

// updatePuller creates the shard's puller if it needs one and removes it otherwise. It returns that puller or nil.
func (w *worker) updatePuller() *puller {
	p, configuration := w.puller.Load(), w.options.GetConfiguration()
	if !w.mayPull(configuration) || w.getPeerShippedVersion().GetLastEndedEpoch()+1 >= configuration.Epoch {
		w.puller.CompareAndSwap(p, nil)
	} else if p == nil || p.epoch != configuration.Epoch {
		w.puller.CompareAndSwap(p, &puller{worker: w, epoch: configuration.Epoch, slots: make(chan struct{}, maxPullsInFlight), inFlight: map[object.Key]*pull{}})
	}
	return w.puller.Load()
}

// updateFilter waits for the peer and installs the filter of its backlog, if the shard has a puller that needs one.
func (w *worker) updateFilter(ctx context.Context) error {
	p := w.updatePuller()
	if p == nil || !p.keys.needsFilter() {
		return nil
	}
	ctx = scheduler.WithClass(ctx, scheduler.ClassUrgent)
	if err := w.waitForPeer(ctx); err != nil {
		return err
	}
	// On the lanes of the pulls, a filter of megabytes would delay them.
	reply, err := w.callPeer(ctx, request{method: methodGetFilter, payload: [][]byte{codec.Encode(&pullRequest{Epoch: p.epoch})}})
	if err != nil {
		return err
	}
	filter := new(bloom.BloomFilter)
	if err := filter.UnmarshalBinary(reply); err != nil {
		return err
	}
	// The filter lacks the keys that a later leader has merged, so a deposed one must not install it.
	if err := w.WaitForReadIndex(ctx); err != nil {
		return err
	}
	p.keys.setFilter(filter)
	return nil
}

func (w *worker) isPeerAvailable() bool {
	return w.peers.isAvailable(w.ID, w.options.GetConfiguration().Clusters[w.cluster.GetPeer()].Placement[w.ID])
}

// ShouldPull implements shardrpc.Puller.
func (p *puller) ShouldPull(key object.Key) bool {
	return (p.keys.contains(key) || p.worker.Shard.MayHavePending() || p.worker.Shard.MayAwaitCompleteUnit(key)) && p.worker.peers.hasReturned(p.worker.ID)
}

// IsSkipped implements shardrpc.Puller. It does not repeat hasReturned, which may have changed since ShouldPull.
func (p *puller) IsSkipped(key object.Key) bool { return p.worker.hasUnits() && p.keys.contains(key) }

// StartPull implements shardrpc.Puller.
func (p *puller) StartPull(key object.Key, local *object.Record) func() shardrpc.PullResult {
	query := &pullRequest{Epoch: p.epoch, Key: key}
	if local != nil {
		query.ContentVersion = local.Content.Version
	}
	// No register is older than the content. The tombstone of the null version says nothing about the others.
	isFresh := local != nil && local.Content.GetOrigin().Epoch >= p.epoch && (local.IsVisible() || !key.IsCurrentVersion())
	if isFresh || !p.needsPull(key) {
		return nil
	}
	if !p.worker.isPeerAvailable() {
		return reportIncomplete
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// During a stall the pulls run in the background, and so detect its end. With none in flight, it may have ended long ago.
	current, mustWait := p.inFlight[key], !p.isStalled || len(p.inFlight) == 0
	if current == nil {
		current = &pull{done: make(chan struct{})}
		if !p.worker.startGoroutine(func() { p.runPull(current, query) }) {
			return reportIncomplete
		}
		p.inFlight[key] = current
	}
	if !mustWait {
		return reportIncomplete
	}
	return func() shardrpc.PullResult { return p.waitForPull(current) }
}

func reportIncomplete() shardrpc.PullResult { return shardrpc.PullIncomplete }

// needsPull reports whether the peer may have records of the object that the shard lacks, or the body for key.
func (p *puller) needsPull(key object.Key) bool {
	if p.keys.contains(key) || p.worker.Shard.AwaitsCompleteUnit(key) {
		return true
	}
	pending, _ := p.worker.Shard.FindPending(key) // The request's own lookup reports the error.
	return pending != nil
}

// waitForPull waits while the peer's shard is available, for at most maxPullWait.
func (p *puller) waitForPull(awaited *pull) shardrpc.PullResult {
	start := time.Now()
	defer p.detectStall(start)
	for time.Since(start) < maxPullWait && p.worker.isPeerAvailable() {
		select {
		case <-awaited.done:
			return awaited.result
		case <-time.After(availabilityCheckInterval):
		}
	}
	return shardrpc.PullIncomplete
}

// detectStall runs at the end of a wait that began at start.
func (p *puller) detectStall(start time.Time) {
	if time.Since(start) >= maxPullWait {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isStalled = p.lastTimelyPullAt.Before(start)
	}
}

func (p *puller) runPull(started *pull, query *pullRequest) {
	if started.result = shardrpc.PullIncomplete; p.pullWithHedge(query) {
		started.result = shardrpc.PullMerged
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.inFlight, query.Key)
	close(started.done)
}

// pullWithHedge reports whether query.Key shows every change of the peer. It waits for a large body for at most maxPullWait.
func (p *puller) pullWithHedge(query *pullRequest) (isMerged bool) {
	ctx, cancel := context.WithTimeout(p.worker.context, maxPullWait)
	defer cancel()
	if err := wait.AcquireSlot(ctx, p.slots); err != nil {
		p.logFailure(shardrpc.ErrOverloaded)
		return false
	}
	defer func() { <-p.slots }()
	p.worker.counters.pulls.Add(1)
	if !p.worker.hasCeilings() {
		return p.attemptPull(query)
	}
	hedge, results := *query, make(chan bool, 2)
	if p.overdueCount.Load() > 0 {
		hedge.LargeBody = largeBodyPromoted
		return p.attemptPull(&hedge)
	}
	p.worker.startGoroutine(func() {
		overdueTimer := time.AfterFunc(maxPullWait, func() { p.overdueCount.Add(1) })
		if results <- p.attemptPull(query); !overdueTimer.Stop() {
			p.overdueCount.Add(-1)
		}
	})
	for hedgeTimer := time.After(hedgeDelay); ; {
		select {
		case isMerged = <-results:
			return isMerged
		case <-ctx.Done():
			return false
		case <-hedgeTimer:
			hedge.LargeBody = largeBodyOmitted
			p.worker.startGoroutine(func() {
				if p.attemptPull(&hedge) {
					results <- true
				}
			})
		}
	}
}

// attemptPull runs pullObject, and ends a stall if that succeeds in time.
func (p *puller) attemptPull(query *pullRequest) (isMerged bool) {
	start := time.Now()
	isMerged, err := p.pullObject(query)
	if err != nil {
		p.logFailure(err)
	} else if time.Since(start) < maxPullWait {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isStalled, p.lastTimelyPullAt = false, time.Now()
	}
	return isMerged
}

func (p *puller) logFailure(err error) {
	if p.worker.context.Err() == nil {
		p.worker.LogFailure("pull an object", err)
	}
}

// pullObject reports whether query.Key shows every change of the peer. If the body is too large, the peer ships it next.
func (p *puller) pullObject(query *pullRequest) (isMerged bool, err error) {
	next := query
	for range maxPullRoundTrips {
		pulled, err := p.mergePeerUnit(next)
		if err != nil {
			return false, err
		}
		if len(pulled.units) == 0 {
			return p.finishLegacyPull(query.Key, pulled), nil
		}
		if pulled.units[0].IsComplete() { // What has not merged is pending.
			p.keys.settleKey(makeSettledHash(query.Key))
		}
		pending, err := p.worker.Shard.FindPending(query.Key)
		if pending == nil {
			return err == nil && p.isConclusive(query.Key, pulled), err
		}
		key := query.Key
		if first := slices.Index(pulled.outcomes, shard.OutcomeNeedContentFirst); first >= 0 && (key.IsCurrentVersion() || (next == query && pulled.outcomes[0] == shard.OutcomeWaiting)) {
			key = pulled.keys[first]
		}
		if len(pulled.keys) == 0 || key == pulled.keys[0] {
			break
		}
		next = &pullRequest{Epoch: p.epoch, Key: key, LargeBody: query.LargeBody}
	}
	return false, nil
}

// pulledUnit describes the merge of a pull's reply.
type pulledUnit struct {
	units    []shard.Unit
	keys     []object.Key
	outcomes []shard.Outcome
}

// isConclusive reports whether the records that the limits of the unit left out cannot change a read of key.
func (p *puller) isConclusive(key object.Key, pulled pulledUnit) bool {
	unit := pulled.units[0]
	if unit.OmitsEdits || slices.ContainsFunc(pulled.outcomes, shard.Outcome.NeedsLowerVersions) {
		return false
	}
	if unit.IsComplete() {
		return true
	}
	record, err := p.worker.Shard.GetRecord(key)
	if record == nil || !record.IsVisible() {
		return err == nil && !key.IsCurrentVersion()
	}
	if record.GetPosition().Compare(unit.Floor.GetVersionID()) >= 0 {
		return true
	}
	hasKeyEdits, err := p.worker.Shard.MayHaveKeyEdits(key) // The unread versions decide which edits reach the record.
	return err == nil && !hasKeyEdits && !key.IsCurrentVersion()
}

func (p *puller) mergePeerUnit(query *pullRequest) (pulled pulledUnit, err error) {
	// A user waits, so neither the peer's read nor the merge queues behind the drain.
	ctx, cancel := context.WithTimeout(scheduler.WithClass(p.worker.context, scheduler.ClassUser), pullTimeout)
	defer cancel()
	lane := pullLane
	if query.LargeBody != largeBodyAttached {
		lane = probeLane
	}
	reply, err := p.worker.callPeer(ctx, request{method: methodPull, lane: lane, payload: [][]byte{codec.Encode(query)}})
	if err != nil {
		return pulled, err
	}
	merge, data, err := p.worker.decodeMerge(reply)
	if err != nil {
		return pulled, err
	}
	merge.IsPull, pulled.units = len(merge.Units) > 0, merge.Units
	for index := range merge.Offers {
		pulled.keys = append(pulled.keys, merge.Offers[index].Key)
	}
	outcomes, err := p.worker.mergeOffers(ctx, &header{UsesPacks: false}, merge, data)
	pulled.outcomes = decodeOutcomes(outcomes)
	return pulled, err
}

// trackOffers returns a function that takes the outcomes of merge, and keeps the objects that have merged whole from being pulled.
// An offer counts only if it was read after the peer's epochs had ended, because no change can follow that one.
func (w *worker) trackOffers(received *header, merge *shard.Merge) (settle func(outcomes []byte)) {
	p := w.puller.Load()
	if p == nil || received.ReadEpoch < p.epoch || merge.RestoreMissing {
		return func([]byte) {}
	}
	type offeredObject struct {
		hash       settledHash
		start, end int
	}
	objects := make([]offeredObject, 0, len(merge.Offers))
	for index, units := 0, merge.Units; index < len(merge.Offers); {
		unit, key := shard.Unit{Start: index, End: index + 1}, merge.Offers[index].Key
		isWhole := key.IsObject() && (merge.HasUnits || !w.isVersioned(key))
		if len(units) > 0 && units[0].Start == index {
			unit, units, isWhole = units[0], units[1:], units[0].IsComplete()
		}
		if index = unit.End; isWhole {
			objects = append(objects, offeredObject{makeSettledHash(key), unit.Start, unit.End})
		}
	}
	return func(outcomes []byte) {
		for _, offered := range objects {
			if offered.end <= len(outcomes) && !slices.ContainsFunc(outcomes[offered.start:offered.end], func(outcome byte) bool { return !shard.Outcome(outcome).IsSettled() }) {
				p.keys.settleKey(offered.hash)
			}
		}
	}
}
