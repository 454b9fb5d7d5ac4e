// Package scheduler keeps a node's background work from delaying its users' requests.
//
// Work has a Class, which travels in its context. Every resource serves the classes in order of
// priority, with a floor for each (Queue), and admits background work only while that adds no
// queue of its own: a disk or a peer connection through credits (Resource), and the processors in
// slices (Scheduler.RunSlice). Elastic work also slows down as users' latency rises. A user's request never waits here.
package scheduler

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// SliceDuration is the most background work that a user's request should find ahead of it in any queue.
const SliceDuration = time.Millisecond

// maxElasticPause bounds the wait that one piece of elastic work imposes on the next.
const maxElasticPause = 250 * time.Millisecond

// userIdleTimeout is the time without a user's request after which background work runs at full speed.
const userIdleTimeout = time.Second

// drainIdleTimeout is the time without its traffic after which a drain counts as ended. It outlasts an election.
const drainIdleTimeout = 3 * time.Second

// Scheduler holds the resources of one node. It is safe for concurrent use.
type Scheduler struct {
	// applyGovernor slows the elastic work of the processors. The other two slow that of the disks, and so its transfers.
	applyGovernor, writeGovernor, syncGovernor governor
	drainGovernor                              governor      // It slows the processors' work too, but only during a drain.
	medianSlowdown, leadershipRatio            atomic.Uint64 // The bits of float64 values. See getMergeSlowdown.
	isFlushBehind                              atomic.Bool

	network     *network
	processors  timeShare
	offers      offerPacer
	commandCost atomic.Int64 // The time that a recent elastic command took to apply.

	startTime     time.Time
	idleAt        atomic.Int64 // The time since startTime from which the node has no users.
	drainEndAt    atomic.Int64 // The same for a drain.
	shippingEndAt atomic.Int64 // The same for a drain that the node sends.

	mutex sync.Mutex
	peers map[topology.NodeID]*Resource
}

// New returns the scheduler of an idle node.
func New() *Scheduler {
	s := &Scheduler{startTime: time.Now(), peers: map[topology.NodeID]*Resource{}}
	s.drainGovernor.lastingSlowdown, s.drainGovernor.inertia = lastingDrainSlowdown, drainInertia
	s.network = newNetwork(s)
	s.processors.initialize(s.getElasticProcessorCount, &s.applyGovernor, &s.writeGovernor)
	s.offers.initialize()
	return s
}

// ObserveUserRequest reports that the node is serving a user's read or write.
func (s *Scheduler) ObserveUserRequest() {
	s.idleAt.Store(int64(time.Since(s.startTime) + userIdleTimeout))
}

// ObserveDrain reports that the node is receiving part of a backlog.
func (s *Scheduler) ObserveDrain() {
	s.drainEndAt.Store(int64(time.Since(s.startTime) + drainIdleTimeout))
}

// IsDraining reports whether a backlog is moving through the node. Work that can wait for its end should not start.
func (s *Scheduler) IsDraining() bool { return int64(time.Since(s.startTime)) < s.drainEndAt.Load() }

// ObserveShipping reports that the node, on a standby, is sending part of a backlog.
func (s *Scheduler) ObserveShipping() {
	s.shippingEndAt.Store(int64(time.Since(s.startTime) + drainIdleTimeout))
}

// IsShipping reports whether ObserveShipping has been called recently.
func (s *Scheduler) IsShipping() bool { return int64(time.Since(s.startTime)) < s.shippingEndAt.Load() }

// mustYield reports whether class is elastic, so that nothing waits for it, and the node has users.
func (s *Scheduler) mustYield(class Class) bool { return class >= ClassRepair && s.HasUsers() }

// HasUsers reports whether ObserveUserRequest has been called recently.
func (s *Scheduler) HasUsers() bool { return int64(time.Since(s.startTime)) < s.idleAt.Load() }

// GetPeer returns the resource that stands for the network path to node.
func (s *Scheduler) GetPeer(node topology.NodeID) *Resource {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.peers[node] == nil {
		s.peers[node] = s.NewResource()
		s.peers[node].network = s.network
	}
	return s.peers[node]
}
