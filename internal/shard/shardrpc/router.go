package shardrpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// defaultTimeout applies to a call whose context has no deadline. It spans
	// several elections.
	defaultTimeout = 6 * time.Second
	// largeWriteGracePeriod extends the timeout of a large write once it has been
	// sent. It may be queued behind many megabytes, and can no longer be refused.
	largeWriteGracePeriod = 24 * time.Second
	// immediateAttempts is the number of attempts that need no delay between
	// them: one for each replica.
	immediateAttempts = 3
	// The delay after those attempts starts at minRetryDelay, because a transfer of
	// leadership takes milliseconds, and grows to maxRetryDelay during an election.
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 25 * time.Millisecond
	// probeDelay is how long an attempt waits before it probes the other replicas. An
	// election takes longer. With a short delay, every node probes every shard whenever
	// requests queue, which adds more packets than the requests (journal/switchover.md).
	probeDelay = 400 * time.Millisecond
)

var errLeaderChanged = errors.New("another replica became the leader")

// Configuration is the part of the control group's configuration by which a Router finds shards.
type Configuration interface {
	GetPrimary() topology.Site
	GetShardCount() int
	CountNodes(topology.Site) int
	ListPossibleReplicas(topology.Site, topology.ShardID) []topology.NodeID
	GetRestoreIncarnation(topology.Site, topology.ShardID) uint32
}

// Router sends requests to shard leaders. It is safe for concurrent use.
type Router struct {
	transport        *transport.Transport
	getConfiguration func() Configuration
	routes           [topology.Witness + 1][]route // By cluster and shard.
	ticker           sharedTicker
	waiters          sync.Pool // Of *waiter.
	retryCount       atomic.Uint64
	listBatcher      listBatcher // For this node's own cluster.
}

// NewRouter returns the Router of a node. A transport can have only one.
func NewRouter[C Configuration](t *transport.Transport, getConfiguration func() C) *Router {
	r := &Router{transport: t, getConfiguration: func() Configuration { return getConfiguration() }}
	r.listBatcher = listBatcher{countNodes: r.countLocalNodes, collectRounds: r.collectLocalRounds}
	r.waiters.New = func() any { return newWaiter() }
	for _, cluster := range topology.Clusters {
		r.routes[cluster] = newRoutes(cluster, getConfiguration().GetShardCount())
	}
	t.Handle(methodAnnounceLeader, r.handleAnnouncement)
	transport.HandleJSON(t, methodConnectToStandby, transport.AccessOperator, r.handleConnectToStandby)
	return r
}

// GetRetryCount returns the number of attempts that did not reach a working leader.
func (r *Router) GetRetryCount() uint64 { return r.retryCount.Load() }

// Call sends the concatenation of parts to the handler that Server.Handle
// registered for method on the leader of address, and returns its reply. It
// follows changes of leader until the deadline of ctx, or for defaultTimeout.
//
// The error is ErrOutcomeUnknown if any attempt may have had an effect.
// Otherwise it is ErrUnavailable, ErrOverloaded or the handler's error.
func (r *Router) Call(ctx context.Context, address Address, lane transport.Lane, method transport.Method, parts ...[]byte) ([]byte, error) {
	return r.callWithGracePeriod(ctx, address, lane, method, 0, parts...)
}

// CallPaced is Call in the pieces that pacer admits. The request is sent only once.
func (r *Router) CallPaced(ctx context.Context, address Address, lane transport.Lane, method transport.Method, pacer transport.Pacer, parts ...[]byte) ([]byte, error) {
	var sender sync.WaitGroup
	defer sender.Wait() // It reads parts.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A leader that has hung confirms no piece, so awaitAttempt must run meanwhile.
	sendPaced := func(call attempt, done func([]byte, error), parts [][]byte) {
		sender.Go(func() { r.transport.CallPaced(ctx, call.node, lane, method, call.deadline, pacer, done, parts...) })
	}
	return r.repeatAttempt(ctx, address, attempt{sendPaced: sendPaced}, 0, parts)
}

// callWithGracePeriod is Call, but waits gracePeriod longer for the outcome of a
// request that may have had an effect.
func (r *Router) callWithGracePeriod(ctx context.Context, address Address, lane transport.Lane, method transport.Method, gracePeriod time.Duration, parts ...[]byte) ([]byte, error) {
	return r.repeatAttempt(ctx, address, attempt{lane: lane, method: method}, gracePeriod, parts)
}

func (r *Router) repeatAttempt(ctx context.Context, address Address, call attempt, gracePeriod time.Duration, parts [][]byte) ([]byte, error) {
	target := r.getRoute(address)
	var storage [4][]byte
	deadline := getDeadline(ctx)
	call.deadline = deadline.Add(gracePeriod)
	parts = append(append(storage[:0], r.getHeader(target)), parts...)
	mayHaveEffect := false
	for attemptCount := 1; ; attemptCount++ {
		call.node = r.getLeader(target)
		reply, err := r.awaitAttempt(ctx, call, []*route{target}, r.sendAttempt(call, parts))
		if err == nil {
			return reply, nil
		}
		failure := classifyFailure(call.node, err)
		mayHaveEffect = mayHaveEffect || failure.mayHaveEffect
		switch {
		case errors.Is(ctx.Err(), context.Canceled): // Replacing the leader would abort the shard's other calls.
		case !failure.isRefusal:
			r.replaceLeader(target, call.node, failure.leader)
		case !mayHaveEffect:
			return nil, failure.refusal
		}
		if mayHaveEffect {
			deadline = call.deadline
		}
		// Replication needs no outcome. It builds a new request, whereas a refused one may never succeed.
		isFinal := call.sendPaced != nil || (failure.isRefusal && call.lane == transport.LaneReplication)
		// The cause is formatted, not wrapped: it describes only the last attempt.
		if isFinal || !r.waitBeforeRetry(ctx, attemptCount, deadline) {
			if mayHaveEffect {
				return nil, fmt.Errorf("%s: %w (%s: %s)", address, ErrOutcomeUnknown, call.node, err.Error())
			}
			return nil, fmt.Errorf("%s: %w (%s: %s)", address, ErrUnavailable, call.node, err.Error())
		}
	}
}

func getDeadline(ctx context.Context) time.Time {
	if deadline, found := ctx.Deadline(); found {
		return deadline
	}
	return time.Now().Add(defaultTimeout)
}

// waitBeforeRetry reports whether there is time for another attempt.
func (r *Router) waitBeforeRetry(ctx context.Context, attemptCount int, deadline time.Time) bool {
	r.retryCount.Add(1)
	if attemptCount%immediateAttempts == 0 {
		roundCount := attemptCount / immediateAttempts
		time.Sleep(min(time.Duration(roundCount*roundCount)*minRetryDelay, maxRetryDelay))
	}
	return ctx.Err() == nil && time.Until(deadline) > maxRetryDelay
}

// failure describes a failed attempt.
type failure struct {
	mayHaveEffect bool
	leader        topology.NodeID // Zero if the attempt did not reveal it.
	isRefusal     bool            // The leader refused the request; another replica would not help.
	refusal       error
}

func classifyFailure(node topology.NodeID, err error) failure {
	var remote *transport.Error
	switch {
	case errors.Is(err, transport.ErrQueueFull):
		return failure{isRefusal: true, refusal: ErrOverloaded}
	case errors.Is(err, transport.ErrNotSent):
		return failure{}
	case errors.Is(err, ErrUnavailable): // The node leads, but cannot serve this request yet.
		return failure{leader: node}
	case errors.Is(err, ErrOutcomeUnknown), !errors.As(err, &remote):
		return failure{mayHaveEffect: true}
	case remote.Code == codeNotLeader:
		leader, _ := topology.ParseNodeID(remote.Message) // Zero if the replica knows no leader.
		return failure{leader: leader}
	}
	return failure{isRefusal: true, refusal: err}
}

// attempt is one transmission of a request.
type attempt struct {
	node      topology.NodeID
	lane      transport.Lane
	method    transport.Method
	deadline  time.Time
	sendPaced func(call attempt, done func([]byte, error), parts [][]byte) // Nil for a request that is sent whole.
}

// sendAttempt sends a request, and returns the argument of awaitAttempt.
func (r *Router) sendAttempt(call attempt, parts [][]byte) *waiter {
	w := r.waiters.Get().(*waiter)
	if call.sendPaced != nil {
		call.sendPaced(call, w.complete, append([][]byte(nil), parts...)) // The copy keeps parts on the stack of every other call.
	} else {
		r.transport.CallAsync(call.node, call.lane, call.method, max(time.Until(call.deadline), tickInterval), w.complete, parts...)
	}
	return w
}

// awaitAttempt waits for the reply of the presumed leader of routes. It does not repeat
// a slow request, which would add to an overload. Instead it probes the other replicas,
// and cancels the call once one of them leads.
func (r *Router) awaitAttempt(ctx context.Context, call attempt, routes []*route, w *waiter) ([]byte, error) {
	for tickCount := 0; ; tickCount++ {
		current := r.ticker.getTick()
		select {
		case result := <-w.results:
			r.waiters.Put(w) // An abandoned waiter is not reused: its result may still arrive.
			return result.reply, result.err
		case <-current.ended:
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		if tickCount == 0 { // The first tick may have ended at once.
			continue
		}
		for _, route := range routes {
			if r.getLeader(route) != call.node {
				return nil, errLeaderChanged
			}
			if time.Duration(tickCount)*tickInterval >= probeDelay {
				r.probeLeader(route, call.node, current)
			}
		}
	}
}

type callResult struct {
	reply []byte
	err   error
}

// waiter receives the result of one attempt.
type waiter struct {
	results  chan callResult
	complete func(reply []byte, err error)
}

func newWaiter() *waiter {
	results := make(chan callResult, 1)
	return &waiter{results: results, complete: func(reply []byte, err error) { results <- callResult{reply, err} }}
}
