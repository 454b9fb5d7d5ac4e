package admission

import (
	"cmp"
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// maxPeerBaseExcess bounds how far one peer's base exceeds the median round trip inside the cluster. The rest is the queue of other senders.
const maxPeerBaseExcess = 3 * time.Millisecond

// path is the part of a Resource that leads to nodes of one site.
type path struct {
	scheduler *Scheduler
	site      topology.Site
}

// NewPath returns an idle network path into site. Its elastic operations also follow the rate of their Flow.
func (s *Scheduler) NewPath(site topology.Site) *Resource {
	r := s.NewResource()
	r.path = &path{s, site}
	return r
}

// findFlow returns the flow of an operation in ctx, or nil if it is not elastic or p is nil.
func (p *path) findFlow(ctx context.Context) *Flow {
	if p == nil {
		return nil
	}
	if f, _ := ctx.Value(limitedFlowKey{}).(*Flow); f != nil {
		return f
	}
	if f := getShippingFlow(ctx); f != nil && f.target == p.site {
		return f
	}
	return p.scheduler.localFlows[GetClass(ctx)]
}

// getMinWindow returns the window that operations of class get whatever the delay. Inside the cluster, users'
// own traffic causes delay, and the work that must keep up with it cannot yield to it.
func (p *path) getMinWindow(class Class) float64 {
	if p.isInsideCluster() && class < firstElasticClass {
		return minIngestWindow
	}
	return 0
}

func (p *path) isInsideCluster() bool {
	return p != nil && topology.Site(p.scheduler.ownCluster.Load()) == p.site
}

// mustYield reports whether an operation of class is elastic and shares its queues with users' requests.
func (p *path) mustYield(class Class) bool {
	return p.isInsideCluster() && class >= firstElasticClass && p.scheduler.steady.hasUsers()
}

// updateMedianRoundTrip moves the node's estimate one step toward roundTrip, and returns it. A concurrent step may be lost.
func (p *path) updateMedianRoundTrip(roundTrip time.Duration) time.Duration {
	const stepDivisor = 32
	median := cmp.Or(time.Duration(p.scheduler.medianRoundTrip.Load()), roundTrip)
	step := median/stepDivisor + time.Microsecond
	median = min(max(roundTrip, median-step), median+step)
	p.scheduler.medianRoundTrip.Store(int64(median))
	return median
}
