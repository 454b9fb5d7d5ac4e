package replication

import (
	"context"
	"sync"
	"time"

	"github.com/bits-and-blooms/bloom/v3"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// pullLane carries only pulls and probes between the clusters during a drain.
	pullLane = transport.LaneRequest
	// maxPullWait covers an election in the other cluster, and keeps a request under one second.
	maxPullWait = 950 * time.Millisecond
	// availabilityCheckInterval is how often a waiting request checks that the peer's shard is still available.
	availabilityCheckInterval = probeInterval / 4
	// pullTimeout ends a pull for which no request waits any longer.
	pullTimeout = 15 * time.Second
	// maxPullsInFlight bounds the memory of one shard's replies. Further pulls wait.
	maxPullsInFlight = 128
)

// puller merges single objects from the peer's backlog while the shard's cluster is the primary and an
// earlier epoch of the peer is undrained. It implements shardrpc.Puller. All its state is soft: a pull is an
// offer that arrives early, and the peer's dirty entry remains until the drain reaches it.
type puller struct {
	worker *worker
	epoch  object.Epoch // The current one. Only changes of earlier epochs are pulled.
	keys   staleKeySet
	slots  chan struct{} // One element per pull that has been sent.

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
	// On pullLane, a filter of megabytes would delay the pulls.
	reply, err := w.callPeer(ctx, request{method: methodGetFilter, payload: [][]byte{codec.Encode(&pullRequest{Epoch: p.epoch})}})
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

func (w *worker) isPeerAvailable() bool {
	return w.peers.isAvailable(w.ID, w.options.GetConfiguration().Clusters[w.cluster.GetPeer()].Placement[w.ID])
}

// ShouldPull implements shardrpc.Puller.
func (p *puller) ShouldPull(key object.Key) bool {
	return p.keys.contains(key) && p.worker.isPeerAvailable()
}

// StartPull implements shardrpc.Puller.
func (p *puller) StartPull(key object.Key, local *object.Record) func() shardrpc.PullResult {
	query := &pullRequest{Epoch: p.epoch, Key: key}
	if local != nil {
		query.ContentVersion = local.Content.Version
	}
	if query.ContentVersion.Epoch >= p.epoch { // No register is older than the content.
		if !key.IsCurrentVersion() { // A delete can make an older version current again.
			p.keys.settleKey(hashKey(key))
		}
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// During a stall the pulls run in the background, and so detect its end. With none in flight, it may have ended long ago.
	current, mustWait := p.inFlight[key], !p.isStalled || len(p.inFlight) == 0
	if current == nil {
		current = &pull{done: make(chan struct{})}
		if !p.keys.contains(key) || !p.worker.startGoroutine(func() { p.runPull(current, query) }) {
			return nil
		}
		p.inFlight[key] = current
	}
	if !mustWait {
		return nil
	}
	return func() shardrpc.PullResult { return p.waitForPull(current) }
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
	start := time.Now()
	isMerged, err := p.pullObject(query)
	if err != nil && p.worker.context.Err() == nil {
		p.worker.LogFailure("pull an object", err)
	}
	if started.result = shardrpc.PullIncomplete; isMerged {
		started.result = shardrpc.PullMerged
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil && time.Since(start) < maxPullWait {
		p.isStalled, p.lastTimelyPullAt = false, time.Now()
	}
	delete(p.inFlight, query.Key)
	close(started.done)
}

// pullObject settles the key unless it fails. If the body is too large, the peer ships it next.
func (p *puller) pullObject(query *pullRequest) (isMerged bool, err error) {
	ctx, cancel := context.WithTimeout(p.worker.context, maxPullWait)
	defer cancel()
	if wait.AcquireSlot(ctx, p.slots) != nil {
		return false, shardrpc.ErrOverloaded
	}
	defer func() { <-p.slots }()
	p.worker.counters.pulls.Add(1)
	offered, isMerged, err := p.mergePeerRecord(query)
	if isMerged && query.Key.IsCurrentVersion() {
		isMerged, err = p.confirmCurrentVersion(query.Key, offered)
	}
	if err == nil {
		p.keys.settleKey(hashKey(query.Key))
	}
	return isMerged, err
}

// mergePeerRecord also returns the key of the peer's record, or zero unless that is visible.
func (p *puller) mergePeerRecord(query *pullRequest) (offered object.Key, isMerged bool, err error) {
	// A user waits, so neither the peer's read nor the merge queues behind the drain.
	ctx, cancel := context.WithTimeout(scheduler.WithClass(p.worker.context, scheduler.ClassUser), pullTimeout)
	defer cancel()
	reply, err := p.worker.callPeer(ctx, request{method: methodPull, lane: pullLane, payload: [][]byte{codec.Encode(query)}})
	if err != nil {
		return offered, false, err
	}
	command, _, _ := shard.DecodeCommand(reply) // receiveOffers reports a malformed reply.
	if merge, ok := command.(*shard.Merge); ok && len(merge.Offers) > 0 && merge.Offers[0].Record.IsVisible() {
		offered = merge.Offers[0].Key
	}
	outcomes, err := p.worker.receiveOffers(ctx, &header{UsesPacks: false}, reply)
	return offered, err == nil && (len(outcomes) == 0 || shard.Outcome(outcomes[0]) != shard.OutcomeNeedContent), err
}

// trackOffers returns a function that takes the outcomes of offers, and keeps their settled keys from being pulled.
// An offer counts only if it was read after the peer's epochs had ended, because no change can follow that one.
func (w *worker) trackOffers(received *header, offers []shard.Offer) (settle func(outcomes []byte)) {
	p := w.puller.Load()
	if p == nil || received.ReadEpoch < p.epoch {
		return func([]byte) {}
	}
	hashes := make([]keyHash, len(offers))
	for index := range offers {
		hashes[index] = hashKey(offers[index].Key)
	}
	return func(outcomes []byte) {
		for index, outcome := range outcomes {
			if shard.Outcome(outcome) != shard.OutcomeNeedContent {
				p.keys.settleKey(hashes[index])
			}
		}
	}
}
