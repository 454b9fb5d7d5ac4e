package scheduler

import (
	"context"
	"runtime"
	"time"
)

const (
	// maxElasticShare applies while users see no delay.
	maxElasticShare = 1.0 / 2
	// maxSliceCost bounds the effect of a slice that was stalled rather than busy.
	maxSliceCost = 25 * SliceDuration
	// commandCostSampleCount is about the number of commands whose cost is averaged.
	commandCostSampleCount = 8
)

// processors spaces the slices of elastic work, so that they take the share of the node's processors that the governor allows.
// The Go runtime has no priorities, so this is what leaves a processor free when a user's request arrives.
// A slice is charged its wall time, so it costs more while something else takes the processors.
type processors struct {
	dispatcher
	governor     *governor
	runningCount int
	commandCost  time.Duration
}

func newProcessors(g *governor) *processors {
	p := &processors{governor: g}
	p.hasCapacity = func() bool { return float64(p.runningCount) < p.getElasticCount() }
	p.begin = func(started *operation) time.Duration {
		if started.isCommand {
			return p.chargeCost(p.commandCost)
		}
		p.runningCount++
		return 0
	}
	return p
}

func (p *processors) getElasticCount() float64 {
	return maxElasticShare * float64(runtime.GOMAXPROCS(0)) / p.governor.getSlowdown()
}

// chargeCost returns the time in which the elastic share of the processors does work of the given cost.
func (p *processors) chargeCost(cost time.Duration) time.Duration {
	p.governor.addElasticCost(cost)
	return min(time.Duration(float64(cost)/p.getElasticCount()), maxElasticPause)
}

// RunSlice runs work, which should compute for about SliceDuration, at the priority of the class of ctx.
// work may read the index, but must not wait for the network, the log or another slice.
func (s *Scheduler) RunSlice(ctx context.Context, work func() error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	class := GetClass(ctx)
	if class == ClassUser {
		return work()
	}
	if s.mustYield(class) {
		if err := s.processors.waitForStart(ctx, &operation{}); err != nil {
			return err
		}
		defer s.processors.endSlice(time.Now())
	}
	defer runtime.Gosched()
	return work()
}

func (p *processors) endSlice(start time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCount--
	cost := min(time.Since(start), maxSliceCost)
	p.postponeLocked(p.chargeCost(cost), cost)
	p.dispatchLocked()
}

// MustYield reports whether the work of ctx is elastic while the node has users.
func (s *Scheduler) MustYield(ctx context.Context) bool { return s.mustYield(GetClass(ctx)) }

// AdmitCommand waits until a command in the class of ctx may enter a shard's log. Applying it
// cannot wait, because users' commands follow it, so it is charged now with the cost of recent ones.
func (s *Scheduler) AdmitCommand(ctx context.Context) error {
	if !s.mustYield(GetClass(ctx)) {
		return nil
	}
	return s.processors.waitForStart(ctx, &operation{isCommand: true})
}

// ObserveCommandCost reports the time that applying a command of class takes on all replicas together.
func (s *Scheduler) ObserveCommandCost(class Class, cost time.Duration) {
	if p := s.processors; s.mustYield(class) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.commandCost += (min(cost, maxSliceCost) - p.commandCost) / commandCostSampleCount
	}
}
