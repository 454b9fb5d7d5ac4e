package scheduler

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// All work of a drain, on both clusters, follows from the offers that its sender reads. So the primary's nodes report
// their slowdowns to the sender, which spaces its reads by their median (journal/drain-control-loop.md).

const (
	// offerCost is about the processor time that the sending cluster spends on one small object.
	offerCost = 40 * time.Microsecond
	// reportLifetime is the time after which a node that has stopped reporting no longer paces the offers.
	reportLifetime = time.Second
)

type slowdownReport struct {
	slowdown   float64
	receivedAt time.Time
}

// offerPacer spaces the batches of a node's backlogs.
type offerPacer struct {
	dispatcher
	reportMutex sync.Mutex
	reports     map[topology.NodeID]slowdownReport // From the nodes that have users.
}

func (p *offerPacer) initialize() {
	p.reports = map[topology.NodeID]slowdownReport{}
	p.hasCapacity = func() bool { return true }
	p.begin = func(started *operation) time.Duration { return started.cost }
}

// GetPrimarySlowdown returns the median of the recent reports, so that one slow receiver has no effect. It is zero without any.
func (s *Scheduler) GetPrimarySlowdown() float64 {
	p := &s.offers
	p.reportMutex.Lock()
	defer p.reportMutex.Unlock()
	maps.DeleteFunc(p.reports, func(_ topology.NodeID, report slowdownReport) bool {
		return time.Since(report.receivedAt) > reportLifetime
	})
	slowdowns := make([]float64, 0, len(p.reports))
	for _, report := range p.reports {
		slowdowns = append(slowdowns, report.slowdown)
	}
	if slices.Sort(slowdowns); len(slowdowns) == 0 {
		return 0
	}
	return slowdowns[(len(slowdowns)-1)/2]
}

// GetReportedSlowdown returns the argument of ObservePrimarySlowdown for the other cluster's nodes.
func (s *Scheduler) GetReportedSlowdown() float64 {
	if !s.HasUsers() {
		return 0
	}
	return max(s.applyGovernor.getSlowdown(), s.drainGovernor.getSlowdown())
}

// ObservePrimarySlowdown records the slowdown of a node of the primary, which is zero if that has no users.
func (s *Scheduler) ObservePrimarySlowdown(node topology.NodeID, slowdown float64) {
	s.offers.reportMutex.Lock()
	defer s.offers.reportMutex.Unlock()
	if delete(s.offers.reports, node); slowdown >= 1 {
		s.offers.reports[node] = slowdownReport{min(slowdown, maxSlowdown), time.Now()}
	}
}

// OfferBatch describes what a sender has read.
type OfferBatch struct {
	OfferCount int
	// LeadershipRatio is the number of shards that the node leads, divided by its cluster's mean. A node with more gets a higher rate, or they would end last.
	LeadershipRatio float64
	MinRate         int // In offers per second.
}

// AdmitOffers waits until a standby may send batch in the class of ctx. Urgent offers
// do not wait, but delay the elastic ones. Steady replication is not paced.
func (s *Scheduler) AdmitOffers(ctx context.Context, batch OfferBatch) error {
	p, class := &s.offers, GetClass(ctx)
	processorCount := maxElasticShare * float64(runtime.GOMAXPROCS(0)) * max(batch.LeadershipRatio, 1)
	offerInterval := min(time.Duration(float64(offerCost)*s.GetPrimarySlowdown()/processorCount), time.Second/time.Duration(max(batch.MinRate, 1)))
	interval := time.Duration(batch.OfferCount) * offerInterval
	p.mutex.Lock()
	if class == ClassUrgent && time.Until(p.nextStart) < maxElasticPause {
		p.postponeLocked(interval, 0)
	}
	p.mutex.Unlock()
	if class < ClassRepair || interval == 0 {
		return nil
	}
	return p.waitForStart(ctx, &operation{cost: interval})
}

// IsDelayingOffers reports whether AdmitOffers would make elastic offers wait.
func (s *Scheduler) IsDelayingOffers() bool {
	s.offers.mutex.Lock()
	defer s.offers.mutex.Unlock()
	return time.Until(s.offers.nextStart) > SliceDuration
}
