// Package admission keeps background work from delaying users' requests.
//
// Work has a Class, which travels in its context. Elastic work, for which no user waits, belongs to a Flow, which
// spaces it evenly. Each cluster has one Governor, which sets the rates of all flows from the tail of its users'
// latency. A Resource bounds the queue of one disk or connection. A user's request never waits here.
package admission

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// SliceDuration is the most background work that a user's request should find ahead of it in any queue.
const SliceDuration = time.Millisecond

// maxChargedSliceDuration bounds the cost of a slice that was stalled rather than busy.
const maxChargedSliceDuration = 25 * SliceDuration

// drainIdleTimeout is the time without its traffic after which a drain counts as ended. It outlasts an election.
const drainIdleTimeout = 3 * time.Second

// Scheduler holds the flows and resources of one node. It is safe for concurrent use.
type Scheduler struct {
	localFlows [ClassCount]*Flow // Of the elastic classes.
	latencies  [siteCount][requestKindCount]latencyRecorder
	ownCluster atomic.Uint32 // A topology.Site; zero until RunReports starts.
	link       linkMeter
	steady     *steadyFlow
	// medianRoundTrip is the time.Duration of a typical elastic operation inside the cluster.
	medianRoundTrip atomic.Int64

	startTime  time.Time
	drainEndAt atomic.Int64 // The time since startTime from which the node has no drain.

	mutex  sync.Mutex
	flows  []*Flow
	grants [siteCount]Grant // The last one of each cluster.
	peers  map[topology.NodeID]*Resource
}

const siteCount = topology.Witness + 1

// New returns a scheduler whose flows are unlimited until RunReports starts.
func New() *Scheduler {
	s := &Scheduler{startTime: time.Now(), steady: newSteadyFlow(), peers: map[topology.NodeID]*Resource{}}
	for site := range s.grants {
		s.grants[site].InitialRate = Unlimited
	}
	for class := firstElasticClass; class < ClassCount; class++ {
		s.localFlows[class] = s.openFlow(&Flow{class: class})
	}
	return s
}

// ObserveDrain reports that the node is receiving part of a backlog, or sending that of an ended epoch.
func (s *Scheduler) ObserveDrain() {
	s.drainEndAt.Store(int64(time.Since(s.startTime) + drainIdleTimeout))
}

// IsDraining reports whether a backlog is moving through the node. Work that can wait for its end should not start.
func (s *Scheduler) IsDraining() bool { return int64(time.Since(s.startTime)) < s.drainEndAt.Load() }

// GetPeer returns the resource that stands for the network path to node.
func (s *Scheduler) GetPeer(node topology.NodeID) *Resource {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.peers[node] == nil {
		s.peers[node] = s.NewPath(node.GetSite())
	}
	return s.peers[node]
}

// RunSlice runs work, which should compute for about SliceDuration, at the priority of the class of ctx.
// work may read the index, but must not wait for the network, the log or another slice.
// It is charged its wall time, so it costs more while something else takes the processors.
func (s *Scheduler) RunSlice(ctx context.Context, work func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	class := GetClass(ctx)
	if class == ClassUser {
		return work()
	}
	if flow := s.localFlows[class]; flow != nil && getShippingFlow(ctx) == nil { // Shipping waits once, when it sends.
		if err := flow.admit(ctx, getProcessorCost(SliceDuration)); err != nil {
			return err
		}
		start := time.Now()
		defer func() { flow.charge(getProcessorCost(min(time.Since(start), maxChargedSliceDuration) - SliceDuration)) }()
	}
	defer runtime.Gosched()
	return work()
}

// AdmitCommand waits until a command in the class of ctx may enter a shard's log. Only maintenance
// waits: the commands of the other classes conclude work that has already been admitted.
func (s *Scheduler) AdmitCommand(ctx context.Context) error {
	if GetClass(ctx) != ClassMaintenance {
		return nil
	}
	return s.localFlows[ClassMaintenance].admit(ctx, maintenanceCommandCost)
}
