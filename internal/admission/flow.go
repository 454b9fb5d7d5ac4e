package admission

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// Flow spaces elastic work evenly, at the lowest rate that the governors of its clusters have granted. A node has one
// flow for the local work of each elastic class, and a shipping flow for the backlog of each shard that it leads.
type Flow struct {
	dispatcher
	class Class
	// Only a shipping flow has these.
	target           topology.Site
	getRemainingCost func() Cost

	accounts [siteCount]account
}

// account is the state of a flow with the governor of one cluster.
type account struct {
	rate Rate
	// The work admitted since the last report, and the time that it took at rate.
	usedCost     Cost
	usedDuration time.Duration
}

func (f *Flow) initialize(rate Rate) {
	f.hasCapacity = func() bool { return true }
	f.begin = func(started *operation) time.Duration { return f.addCostLocked(Cost(started.byteCount)) }
	for site := range f.accounts {
		f.accounts[site].rate = rate
	}
}

func (s *Scheduler) openFlow(f *Flow) *Flow {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if f.initialize(Unlimited); f.target != 0 {
		for site, grant := range s.grants {
			f.accounts[site].rate = max(grant.InitialRate, minFlowRate)
		}
	}
	s.flows = append(s.flows, f)
	return f
}

type shippingFlowKey struct{}

// WithShippingFlow returns a context with a new flow, which ends with ctx. The flow paces what is sent to target in ClassDrain.
// Its share of the rate follows getRemainingCost, so that all shards finish together.
func (s *Scheduler) WithShippingFlow(ctx context.Context, target topology.Site, getRemainingCost func() Cost) context.Context {
	f := s.openFlow(&Flow{class: ClassDrain, target: target, getRemainingCost: getRemainingCost})
	context.AfterFunc(ctx, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.flows = slices.DeleteFunc(s.flows, func(other *Flow) bool { return other == f })
	})
	return context.WithValue(ctx, shippingFlowKey{}, f)
}

type limitedFlowKey struct{}

// WithRateLimit returns a context whose background transfers are evenly spaced at rate, which no governor
// changes. It is for work whose rate follows from that of users' writes.
func WithRateLimit(ctx context.Context, rate Rate) context.Context {
	f := new(Flow)
	f.initialize(max(rate, minFlowRate))
	return context.WithValue(ctx, limitedFlowKey{}, f)
}

// getShippingFlow returns nil unless ctx has a shipping flow and its class.
func getShippingFlow(ctx context.Context) *Flow {
	if f, _ := ctx.Value(shippingFlowKey{}).(*Flow); f != nil && GetClass(ctx) == f.class {
		return f
	}
	return nil
}

// AdmitBatch waits until the rate limit or the shipping flow of ctx, if any, admits recordCount records in a message of byteCount bytes.
// Records include deletes and revocations, so they precede the flow's bodies.
func AdmitBatch(ctx context.Context, recordCount int, byteCount int64) error {
	if f, _ := ctx.Value(limitedFlowKey{}).(*Flow); f != nil {
		return f.admit(ctx, EstimateCost(int64(recordCount), byteCount))
	}
	if f := getShippingFlow(ctx); f != nil {
		return f.admit(WithClass(ctx, ClassUrgent), EstimateCost(int64(recordCount), byteCount))
	}
	return nil
}

func (f *Flow) admit(ctx context.Context, cost Cost) error {
	return f.waitForStart(ctx, &operation{byteCount: int64(cost)})
}

// charge corrects the cost of work that has been admitted.
func (f *Flow) charge(cost Cost) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.nextStart = f.nextStart.Add(f.addCostLocked(cost))
}

// addCostLocked returns the time that cost takes at the flow's rate.
func (f *Flow) addCostLocked(cost Cost) time.Duration {
	rate := Unlimited
	for site := range f.accounts {
		a := &f.accounts[site]
		a.usedCost, a.usedDuration, rate = a.usedCost+cost, a.usedDuration+a.rate.getDuration(cost), min(rate, a.rate)
	}
	return rate.getDuration(cost)
}

// takeDemand describes the elapsed time since the last call for site. It reports false if the flow was idle.
func (f *Flow) takeDemand(site topology.Site, elapsed time.Duration) (demand Demand, isActive bool) {
	if f.getRemainingCost != nil {
		demand.RemainingCost = f.getRemainingCost()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	a := f.accounts[site]
	f.accounts[site] = account{rate: a.rate}
	demand.Class, demand.UsedRate = f.class, Rate(float64(max(a.usedCost, 0))/elapsed.Seconds())
	demand.IsLimited = a.usedDuration.Seconds() >= limitedUtilization*elapsed.Seconds()
	return demand, a.usedCost > 0 || f.waiting.Len() > 0
}

func (f *Flow) setRate(site topology.Site, rate Rate) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.accounts[site].rate = max(rate, minFlowRate)
}
