// Package linkshare lets a node with a backlog send bodies through the idle nodes of its cluster.
//
// Where each node has its own limit on the link to the other cluster, a drain would last as long as the node with the most
// bytes needs. So while bodies wait for the link, the node asks others to report when theirs is idle, and then hands them whole requests to forward.
package linkshare

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/replication/builder"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// helperCount is the number of nodes that a node asks at once.
	helperCount = 4
	// A helper that stays busy for idleTimeout is replaced by another.
	idleTimeout = 500 * time.Millisecond
	// An idle helper gets about grantSize bytes, and is asked again after grantInterval, by when they have arrived.
	grantSize     = 256 << 10
	grantInterval = 10 * time.Millisecond
	// maxForwardedBytes bounds the bodies that the node has handed over and that await their answers.
	maxForwardedBytes = 48 << 20
	// For urgentHoldTime after an urgent body, no other is handed over. Priorities hold only within a node, so
	// where all nodes share one limit, the helpers' traffic would take most of the link from the urgent bodies.
	urgentHoldTime = 2 * time.Second
	// minSharedRate is the node's rate, in bytes per second, below which a helper would take seconds for what it was handed.
	minSharedRate = 1 << 20
	// forwardTimeout is the longest that a caller waits for an answer.
	forwardTimeout = 2 * time.Minute
)

var (
	errBusy       = transport.NewError(441, "bodies wait for the node's link")
	errHandedOver = errors.New("another node sends the body")
)

// Options configures a Service.
type Options struct {
	Transport  *transport.Transport
	Router     *shardrpc.Router
	Link       *scheduler.Link
	Meter      *builder.LinkMeter
	ShardCount int
	// ListHelpers returns the other nodes that may forward requests now.
	ListHelpers func() []topology.NodeID
}

// Service is one node's part, both as a sender and as a helper.
type Service struct {
	options        Options
	forwardedBytes *semaphore.Weighted

	mutex    sync.Mutex
	waiters  list.List // Of *waiter; urgent ones first.
	asked    []topology.NodeID
	urgentAt time.Time // When an urgent body last ended its wait.

	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// waiter is a body that waits for the node's own link.
type waiter struct {
	byteCount int64
	isUrgent  bool
	interrupt context.CancelCauseFunc
	helper    topology.NodeID // Set when it is handed over.
}

// Permit admits one request to the link, on this node or on a helper.
type Permit struct {
	Transfer *scheduler.Transfer // Nil if Forward must send the request.

	service   *Service
	helper    topology.NodeID
	traffic   scheduler.Traffic
	byteCount int64
}

// Start registers the handlers of a node.
func Start(options Options) *Service {
	s := &Service{options: options, forwardedBytes: semaphore.NewWeighted(maxForwardedBytes)}
	s.context, s.cancel = context.WithCancel(context.Background())
	s.registerHandler(methodWaitUntilIdle, s.waitUntilIdle)
	s.registerHandler(methodForward, s.forwardRequest)
	return s
}

// Close ends the node's help, and waits for its requests.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
}

// BeginTransfer is scheduler.Link.BeginTransfer for a body that another node may send. The caller must close the result.
func (s *Service) BeginTransfer(ctx context.Context, traffic scheduler.Traffic, byteCount int64) (*Permit, error) {
	ctx, interrupt := context.WithCancelCause(ctx)
	defer interrupt(nil)
	queued := &waiter{byteCount: byteCount, isUrgent: traffic == scheduler.TrafficUrgentBodies, interrupt: interrupt}
	element := s.addWaiter(queued)
	transfer, err := s.options.Meter.BeginTransfer(ctx, s.options.Link, traffic, byteCount)

	s.mutex.Lock()
	s.waiters.Remove(element)
	helper := queued.helper
	if queued.isUrgent {
		s.urgentAt = time.Now()
	}
	s.mutex.Unlock()
	if helper == 0 {
		return &Permit{Transfer: transfer}, err
	}
	if err == nil { // The link admitted it at the same moment.
		transfer.Close()
	}
	return &Permit{service: s, helper: helper, traffic: traffic, byteCount: byteCount}, nil
}

func (s *Service) needsHelp() bool {
	return s.context.Err() == nil && s.options.Meter.GetState() == builder.LinkScarce && s.options.Meter.GetRate() >= minSharedRate
}

func (s *Service) addWaiter(queued *waiter) *list.Element {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.asked) == 0 && s.needsHelp() {
		helpers := s.options.ListHelpers()
		rand.Shuffle(len(helpers), func(x, y int) { helpers[x], helpers[y] = helpers[y], helpers[x] })
		s.asked = helpers[:min(len(helpers), helperCount)]
		for _, helper := range s.asked {
			s.goroutines.Go(func() { s.askHelpers(helper) })
		}
	}
	if queued.isUrgent {
		return s.waiters.PushFront(queued)
	}
	return s.waiters.PushBack(queued)
}

// askHelpers hands bodies to helper whenever it is idle, or to its successors, while the link is scarce.
func (s *Service) askHelpers(helper topology.NodeID) {
	for helper != 0 {
		start := time.Now()
		ctx, cancel := context.WithTimeout(s.context, 2*idleTimeout)
		_, err := s.options.Transport.Call(ctx, helper, transport.LaneBackground, methodWaitUntilIdle)
		if cancel(); err == nil && s.handOverBodies(helper) && wait.Sleep(s.context, grantInterval) == nil {
			continue
		}
		_ = wait.Sleep(s.context, idleTimeout-time.Since(start)) // replaceHelper notices Close.
		helper = s.replaceHelper(helper)
	}
}

// handOverBodies reports false if no body waits, or if the node needs no further help.
func (s *Service) handOverBodies(helper topology.NodeID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiters.Len() == 0 || !slices.Contains(s.options.ListHelpers(), helper) || !s.needsHelp() {
		return false
	}
	for byteCount := int64(0); s.waiters.Len() > 0 && byteCount < grantSize; {
		next := s.waiters.Front().Value.(*waiter)
		if (!next.isUrgent && time.Since(s.urgentAt) < urgentHoldTime) || !s.forwardedBytes.TryAcquire(next.byteCount) {
			break
		}
		s.waiters.Remove(s.waiters.Front())
		next.helper, byteCount = helper, byteCount+next.byteCount
		next.interrupt(errHandedOver)
	}
	return true
}

// replaceHelper returns a node that is not being asked, which may be previous, or zero if the node needs no help.
func (s *Service) replaceHelper(previous topology.NodeID) topology.NodeID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.asked = slices.DeleteFunc(slices.Clone(s.asked), func(node topology.NodeID) bool { return node == previous })
	others := slices.DeleteFunc(s.options.ListHelpers(), func(node topology.NodeID) bool { return slices.Contains(s.asked, node) })
	if len(others) == 0 || !s.needsHelp() {
		return 0
	}
	s.asked = append(s.asked, others[rand.IntN(len(others))])
	return s.asked[len(s.asked)-1]
}

// Close returns what the permit holds. It is called once, after the answer or a failure.
func (p *Permit) Close() {
	if p.Transfer != nil {
		p.Transfer.Close()
	} else {
		p.service.forwardedBytes.Release(p.byteCount)
	}
}

// Forward is shardrpc.Router.CallPaced on the helper of a permit without a Transfer.
func (p *Permit) Forward(ctx context.Context, address shardrpc.Address, method transport.Method, parts ...[]byte) ([]byte, error) {
	header := codec.Encode(&forwardHeader{Shard: address.Shard, Method: method, Traffic: p.traffic})
	reply, err := p.service.options.Transport.Call(ctx, p.helper, transport.LaneBackground, methodForward, append([][]byte{header}, parts...)...)
	if err != nil {
		return nil, fmt.Errorf("send through node %s: %w", p.helper, err)
	}
	return reply, nil
}
