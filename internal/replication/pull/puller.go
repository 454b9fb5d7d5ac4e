package pull

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bloom/v3"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

const (
	// MaxPullWait covers an election in the other cluster, and keeps a request under one second.
	MaxPullWait = 950 * time.Millisecond
	// availabilityCheckInterval is how often a waiting request checks that the peer's shard is still available.
	availabilityCheckInterval = probeInterval / 4
	// hedgeDelay is the time after which a pull is repeated without a large body, so that a delete or a revocation does not wait for bodies.
	hedgeDelay = MaxPullWait / 3
	// pullTimeout ends a pull for which no request waits any longer.
	pullTimeout = 15 * time.Second
	// MaxPullsInFlight bounds the memory of one shard's replies. Further pulls wait.
	MaxPullsInFlight = 128
	// maxPullRoundTrips lets a pull fetch a record, then the version for which that waits, then the record again.
	maxPullRoundTrips = 3
)

// Puller merges single objects from the peer's backlog while the shard's cluster is the primary and an
// earlier epoch of the peer is undrained. It implements shardrpc.Puller. All its state is soft: a pull is an
// offer that arrives early, and the peer's dirty entry remains until the drain reaches it.
type Puller struct {
	worker *Worker
	epoch  object.Epoch // The current one. Only changes of earlier epochs are pulled.
	keys   staleKeySet
	Slots  chan struct{} // One element per pull that has been sent.
	// overdueCount is the number of pulls on peer.PullLane that have outlasted MaxPullWait. No other joins their queue.
	overdueCount atomic.Int32

	mutex    sync.Mutex
	inFlight map[object.Key]*pull
	// isStalled means that no pull has succeeded within MaxPullWait since the start of a wait that timed out.
	// A peer with a hung disk still answers probes.
	isStalled        bool
	lastTimelyPullAt time.Time
}

// pull is the transfer of one object, which all requests for it share.
type pull struct {
	done   chan struct{} // Closed when result is set.
	result shardrpc.PullResult
}

// MayPull reports whether the node is in the primary while an earlier epoch is undrained.
func (s *Service) MayPull(configuration *control.Configuration) bool {
	return configuration.HasUndrainedEpoch() && configuration.GetPrimary() == s.node.Cluster
}

// UpdatePuller creates the shard's puller if it needs one and removes it otherwise. It returns that puller or nil.
func (w *Worker) UpdatePuller() *Puller {
	p, configuration := w.Puller.Load(), w.Options.GetConfiguration()
	if !w.service.MayPull(configuration) || w.GetPeerShippedVersion().GetLastEndedEpoch()+1 >= configuration.Epoch {
		w.Puller.CompareAndSwap(p, nil)
	} else if p == nil || p.epoch != configuration.Epoch {
		w.Puller.CompareAndSwap(p, &Puller{worker: w, epoch: configuration.Epoch, Slots: make(chan struct{}, MaxPullsInFlight), inFlight: map[object.Key]*pull{}})
	}
	return w.Puller.Load()
}

// UpdateFilter waits for the peer and installs the filter of its backlog, if the shard has a puller that needs one.
func (w *Worker) UpdateFilter(ctx context.Context) error {
	p := w.UpdatePuller()
	if p == nil || !p.keys.needsFilter() {
		return nil
	}
	ctx = admission.WithClass(ctx, admission.ClassUrgent)
	if err := w.WaitForPeer(ctx); err != nil {
		return err
	}
	// On the lanes of pulls, a filter of megabytes would delay them.
	reply, err := w.CallPeer(ctx, peer.Request{Method: peer.MethodGetFilter, Payload: [][]byte{codec.Encode(&peer.PullRequest{Epoch: p.epoch})}})
	if err != nil {
		return err
	}
	filter := new(bloom.BloomFilter)
	if err := filter.UnmarshalBinary(reply); err != nil {
		return err
	}
	p.keys.setFilter(filter)
	return nil
}

func (w *Worker) isPeerAvailable() bool {
	return w.service.peers.isAvailable(w.ID, w.Options.GetConfiguration().Clusters[w.Cluster.GetPeer()].Placement[w.ID])
}

// IsReady reports whether the filter has arrived and the peer can serve pulls.
func (p *Puller) IsReady() bool { return !p.keys.needsFilter() && p.worker.isPeerAvailable() }

// ShouldPull implements shardrpc.Puller.
func (p *Puller) ShouldPull(key object.Key) bool {
	return (p.keys.contains(key) || p.worker.Shard.MayHavePending()) && p.worker.service.peers.hasReturned(p.worker.ID)
}

// StartPull implements shardrpc.Puller.
func (p *Puller) StartPull(key object.Key, local *object.Record) func() shardrpc.PullResult {
	query := &peer.PullRequest{Epoch: p.epoch, Key: key}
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
		if !p.worker.StartGoroutine(func() { p.runPull(current, query) }) {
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
func (p *Puller) needsPull(key object.Key) bool {
	if p.keys.contains(key) {
		return true
	}
	pending, _ := p.worker.Shard.FindPending(key) // The request's own lookup reports the error.
	return pending != nil
}

// waitForPull waits while the peer's shard is available, for at most MaxPullWait.
func (p *Puller) waitForPull(awaited *pull) shardrpc.PullResult {
	start := time.Now()
	defer p.detectStall(start)
	for time.Since(start) < MaxPullWait && p.worker.isPeerAvailable() {
		select {
		case <-awaited.done:
			return awaited.result
		case <-time.After(availabilityCheckInterval):
		}
	}
	return shardrpc.PullIncomplete
}

// detectStall runs at the end of a wait that began at start.
func (p *Puller) detectStall(start time.Time) {
	if time.Since(start) >= MaxPullWait {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isStalled = p.lastTimelyPullAt.Before(start)
	}
}

func (p *Puller) runPull(started *pull, query *peer.PullRequest) {
	if started.result = shardrpc.PullIncomplete; p.pullWithHedge(query) {
		started.result = shardrpc.PullMerged
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.inFlight, query.Key)
	close(started.done)
}

// pullWithHedge reports whether query.Key shows every change of the peer. It waits for a large body for at most MaxPullWait.
func (p *Puller) pullWithHedge(query *peer.PullRequest) (isMerged bool) {
	ctx, cancel := context.WithTimeout(p.worker.Context, MaxPullWait)
	defer cancel()
	if wait.AcquireSlot(ctx, p.Slots) != nil {
		return false
	}
	defer func() { <-p.Slots }()
	p.worker.Counters.Pulls.Add(1)
	hedge, result := *query, make(chan bool, 2)
	hedge.LargeBody = peer.LargeBodyOmitted
	if p.overdueCount.Load() > 0 {
		hedge.LargeBody = peer.LargeBodyPromoted
		return p.worker.HasUnits() && p.attemptPull(&hedge)
	}
	p.worker.StartGoroutine(func() {
		overdueTimer := time.AfterFunc(MaxPullWait, func() { p.overdueCount.Add(1) })
		if result <- p.attemptPull(query); !overdueTimer.Stop() {
			p.overdueCount.Add(-1)
		}
	})
	for hedgeTimer := time.After(hedgeDelay); ; {
		select {
		case isMerged = <-result:
			return isMerged
		case <-ctx.Done():
			return false
		case <-hedgeTimer:
			p.worker.StartGoroutine(func() {
				if p.worker.HasUnits() && p.attemptPull(&hedge) {
					result <- true
				}
			})
		}
	}
}

// attemptPull runs pullObject, and ends a stall if that succeeds in time.
func (p *Puller) attemptPull(query *peer.PullRequest) bool {
	start := time.Now()
	isMerged, err := p.pullObject(query)
	if err != nil && p.worker.Context.Err() == nil {
		p.worker.LogFailure("pull an object", err)
	}
	if err == nil && time.Since(start) < MaxPullWait {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isStalled, p.lastTimelyPullAt = false, time.Now()
	}
	return isMerged
}

// pullObject reports whether query.Key shows every change of the peer. If the body is too large, the peer ships it next.
func (p *Puller) pullObject(query *peer.PullRequest) (isMerged bool, err error) {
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
			p.keys.settleKey(peer.HashKey(query.Key))
		}
		pending, err := p.worker.Shard.FindPending(query.Key)
		if pending == nil {
			return err == nil && p.isConclusive(query.Key, pulled), err
		}
		key := query.Key
		if first := slices.Index(pulled.outcomes, shard.OutcomeNeedContentFirst); first >= 0 && (key.IsCurrentVersion() || next == query && pulled.outcomes[0] == shard.OutcomeWaiting) {
			key = pulled.keys[first]
		}
		if len(pulled.keys) == 0 || key == pulled.keys[0] {
			break
		}
		next = &peer.PullRequest{Epoch: p.epoch, Key: key, LargeBody: query.LargeBody}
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
func (p *Puller) isConclusive(key object.Key, pulled pulledUnit) bool {
	unit := pulled.units[0]
	if unit.OmitsEdits || slices.Contains(pulled.outcomes, shard.OutcomeNeedLowerVersions) {
		return false
	}
	if unit.IsComplete() || !key.IsCurrentVersion() {
		return true
	}
	current, _ := p.worker.Shard.GetRecord(key)
	return current != nil && current.IsVisible() && current.GetPosition().Compare(unit.Floor.GetVersionID()) >= 0
}

func (p *Puller) mergePeerUnit(query *peer.PullRequest) (pulled pulledUnit, err error) {
	// A user waits, so neither the peer's read nor the merge queues behind the drain.
	ctx, cancel := context.WithTimeout(admission.WithClass(p.worker.Context, admission.ClassUser), pullTimeout)
	defer cancel()
	lane := peer.PullLane
	if query.LargeBody != peer.LargeBodyAttached {
		lane = peer.ProbeLane
	}
	reply, err := p.worker.CallPeer(ctx, peer.Request{Method: peer.MethodPull, Lane: lane, Payload: [][]byte{codec.Encode(query)}})
	if err != nil {
		return pulled, err
	}
	merge, data, err := p.worker.receiver.DecodeMerge(reply)
	if err != nil {
		return pulled, err
	}
	merge.IsPull, pulled.units = len(merge.Units) > 0, merge.Units
	for index := range merge.Offers {
		pulled.keys = append(pulled.keys, merge.Offers[index].Key)
	}
	outcomes, err := p.worker.receiver.MergeOffers(ctx, merge, data)
	pulled.outcomes = peer.DecodeOutcomes(outcomes)
	return pulled, err
}

// trackOffers returns a function that takes the outcomes of merge, and keeps the objects that have merged whole from being pulled.
// An offer counts only if it was read after the peer's epochs had ended, because no change can follow that one.
func (w *Worker) trackOffers(received *peer.Header, merge *shard.Merge) (settle func(outcomes []byte)) {
	p := w.Puller.Load()
	if p == nil || received.ReadEpoch < p.epoch || merge.RestoreMissing {
		return func([]byte) {}
	}
	type offeredObject struct {
		hash       peer.KeyHash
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
			objects = append(objects, offeredObject{peer.HashKey(key), unit.Start, unit.End})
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
