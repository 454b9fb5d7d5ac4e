package admission

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// journal/photo-traffic.md gives the reasons for these values.
const (
	// steadyHeadroom is the ratio of a steadyFlow's rate to its mean over steadyPeriod. Under a backlog, the rate doubles every 2 s.
	steadyHeadroom = 1.7
	steadyPeriod   = 2 * time.Second
	// minSteadyRate exceeds fastLinkRate, so the flow does not act on a scarce link.
	minSteadyRate Rate = 48 << 20
)

// steadyFlow spaces what a node with users sends across the link in ClassIngest. That work must keep up with
// uploads, so it cannot yield to latency. But a pack or a large body at the link's rate would queue ahead of Raft messages.
type steadyFlow struct {
	Flow
	lastRequestAt atomic.Pointer[time.Time]

	meanRate  Rate
	updatedAt time.Time
}

func newSteadyFlow() *steadyFlow {
	f := &steadyFlow{updatedAt: time.Now()}
	f.initialize(Unlimited)
	f.lastRequestAt.Store(new(time.Time))
	f.begin = func(started *operation) time.Duration {
		f.updateRateLocked()
		return f.addCostLocked(Cost(started.byteCount))
	}
	return f
}

// WithSteadyFlow returns a context whose transfers share the node's steadyFlow, if ctx has ClassIngest.
func (s *Scheduler) WithSteadyFlow(ctx context.Context) context.Context {
	if GetClass(ctx) != ClassIngest {
		return ctx
	}
	return context.WithValue(ctx, limitedFlowKey{}, &s.steady.Flow)
}

func (f *steadyFlow) hasUsers() bool { return time.Since(*f.lastRequestAt.Load()) < userIdleTimeout }

func (f *steadyFlow) updateRateLocked() {
	now := time.Now()
	decay := math.Exp(-now.Sub(f.updatedAt).Seconds() / steadyPeriod.Seconds())
	f.meanRate, f.updatedAt = f.meanRate*Rate(decay)+Rate(f.accounts[0].usedCost)/Rate(steadyPeriod.Seconds()), now
	f.accounts[0] = account{rate: Unlimited}
	if f.hasUsers() {
		f.accounts[0].rate = max(steadyHeadroom*f.meanRate, minSteadyRate)
	}
}
