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

// getElasticProcessorCount returns the processors that elastic work may take. The Go runtime has no priorities, so this is
// what leaves a processor free when a user's request arrives. A slice costs more while something else takes the processors.
func (s *Scheduler) getElasticProcessorCount() float64 {
	slowdown, _ := s.GetSlowdowns()
	return maxElasticShare * float64(runtime.GOMAXPROCS(0)) / max(slowdown, s.GetPrimarySlowdown())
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
	if s.mustYield(class) || (class == ClassMaintenance && s.GetPrimarySlowdown() > 0) {
		if err := s.processors.waitForStart(ctx, &operation{}); err != nil {
			return err
		}
		start := time.Now()
		defer func() { s.processors.endOperation(min(time.Since(start), maxSliceCost)) }()
	}
	defer runtime.Gosched()
	return work()
}

// MustYield reports whether the work of ctx is elastic while the node has users.
func (s *Scheduler) MustYield(ctx context.Context) bool { return s.mustYield(GetClass(ctx)) }

// AdmitCommand waits until a command in the class of ctx may enter a shard's log. Applying it
// cannot wait, because users' commands follow it, so it is charged now with the cost of recent ones.
func (s *Scheduler) AdmitCommand(ctx context.Context) error {
	if !s.mustYield(GetClass(ctx)) {
		return nil
	}
	return s.processors.waitForStart(ctx, &operation{isDeferred: true, cost: time.Duration(s.commandCost.Load())})
}

// ObserveCommandCost reports the time that applying a command of class takes on all replicas together.
func (s *Scheduler) ObserveCommandCost(class Class, cost time.Duration) {
	if s.mustYield(class) {
		s.commandCost.Add((int64(min(cost, maxSliceCost)) - s.commandCost.Load()) / commandCostSampleCount)
	}
}
