package packstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// A fragment also goes to another node once it has taken hedgeSlack longer than hedgeFactor
	// times the median one. That costs one fragment, and a repair would read the whole pack.
	hedgeFactor = 2.5
	hedgeSlack  = 50 * time.Millisecond
	// While fragments wait for grants, up to maxSurplusStep further nodes are asked in each reviewInterval.
	reviewInterval = 40 * time.Millisecond
	maxSurplusStep = 3
)

// remoteDistribution sends the fragments of a pack to the first nodes of the other cluster that grant one.
// Each node thus receives fragments at its own rate, and a pack waits for no particular node.
type remoteDistribution struct {
	*distribution
	request    grantRequest
	goroutines sync.WaitGroup

	queuedIndexes []int // The fragments that wait for a grant.
	requests      map[candidate]context.CancelFunc
	surplusCount  int // The requests beyond one for each of queuedIndexes.
	hasGrant      bool
	grants        chan grantResult

	attempts []*remoteAttempt // Those in progress, oldest first.
	results  chan sendResult

	startedAt     time.Time
	lastAttemptAt time.Time
	durations     []time.Duration // Of the successful attempts.
	// medianAt is when half of the fragments were durable.
	medianAt time.Time
	// abandonAt is the time from which an attempt's progress no longer extends its timeout. It is nil while the pack needs that attempt's node.
	abandonAt atomic.Pointer[time.Time]
}

type grantResult struct {
	target candidate
	err    error
}

type remoteAttempt struct {
	index     int
	target    candidate
	startedAt time.Time
	cancel    context.CancelFunc
	isHedged  bool
}

// sendRemoteFragments is sendFragments for all fragments of a pack for the other cluster.
func (d *distribution) sendRemoteFragments(ctx context.Context) {
	r := &remoteDistribution{
		distribution: d, queuedIndexes: listIndexes(len(d.cells)), requests: map[candidate]context.CancelFunc{}, startedAt: time.Now(),
		request: grantRequest{Pack: d.layout.ID, Encoding: d.layout.Encoding, Class: scheduler.GetClass(ctx), Size: d.layout.CellSize},
		grants:  make(chan grantResult, len(d.placement.spares)), results: make(chan sendResult, len(d.placement.spares)),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer r.returnGrants()
	defer r.goroutines.Wait()
	defer cancel()
	ticker := time.NewTicker(reviewInterval)
	defer ticker.Stop()
	for r.updateRequests(ctx); len(r.requests)+len(r.attempts) > 0 && len(r.durations) < len(d.cells) && ctx.Err() == nil; r.updateRequests(ctx) {
		select {
		case result := <-r.grants:
			r.handleGrant(ctx, result)
		case result := <-r.results:
			r.handleResult(result)
		case <-ticker.C:
			if r.reviewProgress() {
				return
			}
		}
	}
}

// updateRequests withdraws the requests whose grants no fragment could use, and asks further nodes.
func (r *remoteDistribution) updateRequests(ctx context.Context) {
	for target, cancel := range r.requests {
		if r.findQueuePosition(target) < 0 {
			cancel()
		}
	}
	if len(r.queuedIndexes) == 0 {
		r.surplusCount = 0
	}
	for len(r.requests) < len(r.queuedIndexes)+r.surplusCount {
		target, found := r.takeSpare()
		if !found {
			return
		}
		requestContext, cancel := context.WithCancel(ctx)
		r.requests[target] = cancel
		r.goroutines.Go(func() { r.grants <- grantResult{target, r.store.requestGrant(requestContext, target.node, &r.request)} })
	}
}

// takeSpare removes the first spare that may hold a queued fragment, preferably one that competes with no request for the limit of its failure domain.
func (r *remoteDistribution) takeSpare() (candidate, bool) {
	domainCounts := map[string]int{}
	for target := range r.requests {
		domainCounts[target.domain]++
	}
	for _, holder := range slices.Concat(r.placement.holders...) {
		domainCounts[holder.domain]++
	}
	spares := r.placement.spares
	isPermitted := func(spare candidate) bool { return r.findQueuePosition(spare) >= 0 }
	index := slices.IndexFunc(spares, func(spare candidate) bool {
		return domainCounts[spare.domain] < r.placement.code.getDomainLimit() && isPermitted(spare)
	})
	if index < 0 {
		if index = slices.IndexFunc(spares, isPermitted); index < 0 {
			return candidate{}, false
		}
	}
	spare := spares[index]
	r.placement.spares = slices.Delete(spares, index, index+1)
	return spare, true
}

// findQueuePosition returns the position in queuedIndexes of the first fragment that target may hold, or -1.
func (r *remoteDistribution) findQueuePosition(target candidate) int {
	return slices.IndexFunc(r.queuedIndexes, func(index int) bool { return r.placement.isPermitted(index, target) })
}

func (r *remoteDistribution) handleGrant(ctx context.Context, result grantResult) {
	r.requests[result.target]()
	delete(r.requests, result.target)
	switch position := r.findQueuePosition(result.target); {
	case errors.Is(result.err, context.Canceled):
		r.placement.spares = append(r.placement.spares, result.target)
	case result.err != nil:
		r.failures[result.target.node] = result.err
	case position < 0:
		r.store.returnGrant(result.target.node, &r.request)
		r.placement.spares = slices.Insert(r.placement.spares, 0, result.target)
	default:
		r.startAttempt(ctx, r.queuedIndexes[position], result.target)
		r.queuedIndexes, r.hasGrant = slices.Delete(r.queuedIndexes, position, position+1), true
	}
}

// returnGrants returns the grants that have arrived too late.
func (r *remoteDistribution) returnGrants() {
	for len(r.grants) > 0 {
		if result := <-r.grants; result.err == nil {
			r.store.returnGrant(result.target.node, &r.request)
		}
	}
}

func (r *remoteDistribution) startAttempt(ctx context.Context, index int, target candidate) {
	ctx, cancel := context.WithCancel(ctx)
	r.placement.holders[index], r.lastAttemptAt = append(r.placement.holders[index], target), time.Now()
	r.attempts = append(r.attempts, &remoteAttempt{index: index, target: target, startedAt: time.Now(), cancel: cancel})
	id := r.layout.GetFragmentID(index)
	id.Reservation = r.layout.Revision
	mayAbandon := func() bool {
		abandonAt := r.abandonAt.Load()
		return abandonAt != nil && time.Until(*abandonAt) <= 0
	}
	r.goroutines.Go(func() {
		disk, err := r.store.sendFragment(ctx, target, id, r.cells[index], nil, nil, mayAbandon, r.remote.BeginFragment)
		if err != nil {
			r.store.returnGrant(target.node, &r.request) // The stream may not have begun.
		}
		r.results <- sendResult{index, target, disk, err}
	})
}

func (r *remoteDistribution) handleResult(result sendResult) {
	position := slices.IndexFunc(r.attempts, func(attempt *remoteAttempt) bool { return attempt.target == result.target })
	ended := r.attempts[position]
	r.attempts = slices.Delete(r.attempts, position, position+1)
	if ended.cancel(); r.isWritten(result.index) {
		return
	}
	if result.err != nil {
		r.failures[result.target.node] = result.err
		if r.placement.removeHolder(result.index, result.target); !ended.isHedged {
			r.queuedIndexes = append(r.queuedIndexes, result.index)
		}
		return
	}
	r.recordFragment(result)
	r.store.slowWriters.observeTiming(stragglerKey{node: result.target.node}, ended.startedAt, false)
	r.queuedIndexes = slices.DeleteFunc(r.queuedIndexes, func(index int) bool { return index == result.index })
	for _, attempt := range r.attempts {
		if attempt.index == result.index {
			attempt.cancel()
		}
	}
	if r.durations = append(r.durations, time.Since(ended.startedAt)); len(r.durations) == r.getMedianRank(len(r.cells)) {
		r.medianAt = time.Now()
	}
}

// reviewProgress widens the requests and hedges the late attempts. It reports whether to leave out the missing fragments.
func (r *remoteDistribution) reviewProgress() (isFinished bool) {
	if r.hasGrant { // Until then, the round trip may explain the wait.
		r.surplusCount += min(len(r.queuedIndexes), maxSurplusStep)
	}
	if r.medianAt.IsZero() {
		return false
	}
	slices.Sort(r.durations)
	median := r.durations[len(r.durations)/2]
	for _, attempt := range r.attempts {
		if !attempt.isHedged && !r.isWritten(attempt.index) && time.Since(attempt.startedAt) > time.Duration(hedgeFactor*float64(median))+hedgeSlack {
			attempt.isHedged, r.queuedIndexes = true, append(r.queuedIndexes, attempt.index)
		}
	}
	// A fragment is left out only if the pack as a whole is late, and so is its latest attempt.
	deadline := r.startedAt.Add(max(lateFactor*r.medianAt.Sub(r.startedAt), r.lastAttemptAt.Sub(r.startedAt)+lateFactor*median) + backgroundSlack)
	if r.canWrittenNodesHoldCode() {
		r.abandonAt.Store(&deadline)
	}
	if time.Until(deadline) > 0 || !r.isSufficient() {
		return false
	}
	for _, node := range r.listLateNodes() {
		r.store.slowWriters.observeTiming(stragglerKey{node: node}, r.startedAt, true)
	}
	return true
}

func (r *remoteDistribution) listLateNodes() (nodes []topology.NodeID) {
	for _, attempt := range r.attempts {
		if !r.isWritten(attempt.index) {
			nodes = append(nodes, attempt.target.node)
		}
	}
	return nodes
}
