package scheduler

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	elasticShare = 1.0 / 4
	// maxSliceCost bounds the effect of a slice that was stalled rather than busy.
	maxSliceCost = 25 * SliceDuration
	// commandCostSampleCount is about the number of commands whose cost is averaged.
	commandCostSampleCount = 8
)

// processors spaces the slices of elastic work, so that they take at most elasticShare of the node's processors. The
// Go runtime has no priorities, so this is what leaves a processor free when a user's request arrives.
// A slice is charged its wall time, so it costs more when something else takes the processors.
type processors struct {
	dispatcher
	runningCount int
	commandCost  atomic.Int64 // A mean time.Duration.
	runQueue     runQueueMeter
}

func newProcessors() *processors {
	p := &processors{}
	p.hasCapacity = func() bool { return float64(p.runningCount) < getElasticProcessorCount() }
	p.begin = func(*operation) time.Duration {
		p.runningCount++
		return 0
	}
	return p
}

func getElasticProcessorCount() float64 { return elasticShare * float64(runtime.GOMAXPROCS(0)) }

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
		start := time.Now()
		defer func() { s.processors.endSlice(time.Since(start)) }()
	}
	defer s.processors.runQueue.yieldProcessor()
	return work()
}

// AdmitCommand waits until a command in the class of ctx may enter a shard's log. Applying it
// cannot wait, because users' commands follow it, so it is charged now with the cost of recent ones.
func (s *Scheduler) AdmitCommand(ctx context.Context) error {
	if !s.mustYield(GetClass(ctx)) {
		return nil
	}
	err := s.processors.waitForStart(ctx, &operation{})
	if err == nil {
		s.processors.endSlice(time.Duration(s.processors.commandCost.Load()))
	}
	return err
}

// ObserveCommandCost reports the time that applying a command of class takes on all replicas together.
func (s *Scheduler) ObserveCommandCost(class Class, cost time.Duration) {
	if mean := &s.processors.commandCost; s.mustYield(class) {
		mean.Add((int64(min(cost, maxSliceCost)) - mean.Load()) / commandCostSampleCount)
	}
}

func (p *processors) endSlice(cost time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCount--
	p.postponeLocked(time.Duration(float64(min(cost, maxSliceCost)) / getElasticProcessorCount()))
	p.dispatchLocked()
}
