package replication

import (
	"context"
	"sync"
	"time"

	"github.com/bits-and-blooms/bloom/v3"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

const (
	// pullLane carries nothing else between the clusters during a drain.
	pullLane = transport.LaneRequest
	// Requests wait for a pull until pullGracePeriod after its round trip, and at most for maxPullWait.
	pullGracePeriod = 250 * time.Millisecond
	maxPullWait     = time.Second
	// pullTimeout ends a pull for which no request waits any longer.
	pullTimeout = 15 * time.Second
	// maxPullsInFlight bounds the memory of one shard's replies.
	maxPullsInFlight = 128
)

// puller merges single objects from the peer's backlog while the shard's cluster is the primary and an
// earlier epoch of the peer is undrained. It implements shardrpc.Puller. All its state is soft: a pull is an
// offer that arrives early, and the peer's dirty entry remains until the drain reaches it.
type puller struct {
	worker  *worker
	context context.Context // The worker's.
	epoch   object.Epoch    // The current one. Only changes of earlier epochs are pulled.
	keys    staleKeySet

	mutex    sync.Mutex
	inFlight map[object.Key]*pull
	// lateSince is the start of the last pull that missed its deadline. Unless the peer
	// has replied to anything since, it counts as unreachable and no request waits.
	lateSince time.Time
}

// pull is the transfer of one object, which all requests for it share.
type pull struct {
	startedAt, deadline time.Time
	done                chan struct{} // Closed when result is set.
	result              shardrpc.PullResult
}

// updatePuller gives the shard a puller with a filter while it needs one, and none otherwise.
func (w *worker) updatePuller(ctx context.Context) error {
	configuration := w.options.GetConfiguration()
	isNeeded := configuration.HasUndrainedEpoch() && configuration.GetPrimary() == w.cluster &&
		w.getPeerShippedVersion().GetLastEndedEpoch()+1 < configuration.Epoch
	p := w.puller.Load()
	if p != nil && (!isNeeded || p.epoch != configuration.Epoch) {
		w.removePuller()
		p = nil
	}
	if !isNeeded {
		return nil
	}
	if p == nil {
		p = &puller{worker: w, context: scheduler.WithClass(ctx, scheduler.ClassUrgent), epoch: configuration.Epoch, inFlight: map[object.Key]*pull{}}
		w.puller.Store(p)
	}
	if !p.keys.needsFilter() {
		return nil
	}
	return p.fetchFilter()
}

func (w *worker) removePuller() {
	if p := w.puller.Swap(nil); p != nil {
		w.options.Server.RemovePuller(w.ID, p)
	}
}

// fetchFilter waits for the peer and installs the filter of its backlog. That also opens the connection of pullLane.
func (p *puller) fetchFilter() error {
	w := p.worker
	if err := w.waitForPeer(p.context); err != nil {
		return err
	}
	reply, err := p.callPeer(p.context, methodGetFilter, &pullRequest{Epoch: p.epoch})
	if err != nil {
		return err
	}
	filter := new(bloom.BloomFilter)
	if err := filter.UnmarshalBinary(reply); err != nil {
		return err
	}
	if err := p.context.Err(); err != nil { // The next worker may have added its puller already.
		return err
	}
	p.keys.setFilter(filter)
	w.options.Server.AddPuller(w.ID, p)
	return nil
}

func (p *puller) callPeer(ctx context.Context, method transport.Method, query *pullRequest) ([]byte, error) {
	return p.worker.callPeer(ctx, request{method: method, lane: pullLane, payload: [][]byte{codec.Encode(query)}})
}

// MayBeStale implements shardrpc.Puller.
func (p *puller) MayBeStale(key object.Key) bool { return p.keys.contains(key) }

// StartPull implements shardrpc.Puller.
func (p *puller) StartPull(key object.Key, local *object.Record) (wait func() shardrpc.PullResult) {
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
	repliedAt, roundTrip := p.worker.progress.getPeerContact()
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current := p.inFlight[key]
	if current == nil && p.MayBeStale(key) && repliedAt.After(p.lateSince) && len(p.inFlight) < maxPullsInFlight {
		current = &pull{startedAt: now, deadline: now.Add(min(roundTrip+pullGracePeriod, maxPullWait)), done: make(chan struct{})}
		if !p.worker.startGoroutine(func() { p.runPull(current, query) }) {
			return nil
		}
		p.inFlight[key] = current
	}
	if current == nil || !now.Before(current.deadline) {
		return nil
	}
	return func() shardrpc.PullResult { return p.waitForPull(current) }
}

func (p *puller) waitForPull(awaited *pull) shardrpc.PullResult {
	select {
	case <-awaited.done:
		return awaited.result
	case <-time.After(time.Until(awaited.deadline)):
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if awaited.startedAt.After(p.lateSince) {
		p.lateSince = awaited.startedAt
	}
	return shardrpc.PullIncomplete
}

// runPull settles the key unless the pull fails. If the body is too large, the peer ships it next.
func (p *puller) runPull(started *pull, query *pullRequest) {
	p.worker.counters.pulls.Add(1)
	offered, isMerged, err := p.mergePeerRecord(query)
	if isMerged && query.Key.IsCurrentVersion() {
		isMerged, err = p.confirmCurrentVersion(query.Key, offered)
	}
	if err == nil {
		p.keys.settleKey(hashKey(query.Key))
	} else if p.context.Err() == nil {
		p.worker.LogFailure("pull an object", err)
	}
	if started.result = shardrpc.PullIncomplete; isMerged {
		started.result = shardrpc.PullMerged
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.inFlight, query.Key)
	close(started.done)
}

// mergePeerRecord also returns the key of the peer's record, or zero unless that is visible.
func (p *puller) mergePeerRecord(query *pullRequest) (offered object.Key, isMerged bool, err error) {
	ctx, cancel := context.WithTimeout(p.context, pullTimeout)
	defer cancel()
	reply, err := p.callPeer(ctx, methodPull, query)
	if err != nil {
		return offered, false, err
	}
	command, _, _ := shard.DecodeCommand(reply) // receiveOffers reports a malformed reply.
	if merge, ok := command.(*shard.Merge); ok && len(merge.Offers) > 0 && merge.Offers[0].Record.IsVisible() {
		offered = merge.Offers[0].Key
	}
	// A user waits for this merge, so it does not queue behind the slice of the drain that is in flight.
	outcomes, err := p.worker.receiveOffers(scheduler.WithClass(ctx, scheduler.ClassUser), &header{UsesPacks: false}, reply)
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
