package scheduler

import (
	"context"
	"runtime"
	"time"
)

const elasticShare = 1.0 / 8

// processors runs the slices of elastic work, on at most elasticShare of the node's processors. The Go
// runtime has no priorities, so this is what leaves a processor free when a user's request arrives.
type processors struct {
	dispatcher
	runningCount int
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
		defer s.processors.endSlice(time.Now())
	}
	defer s.processors.runQueue.yieldProcessor()
	return work()
}

// endSlice charges the wall time of a slice, and a pause that grows with the contention for the
// processors. Most of a slice's cost comes later and elsewhere: in messages, syncs and applying.
func (p *processors) endSlice(start time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.runningCount--
	pause := passesPerSlice * p.runQueue.getContention()
	if count := getElasticProcessorCount(); count < 1 {
		pause += time.Duration(float64(time.Since(start)) * (1/count - 1))
	}
	p.postponeLocked(min(pause, maxSlicePause))
	p.dispatchLocked()
}

// maxSlicePause bounds the effect of a slice that was stalled rather than busy.
const maxSlicePause = 100 * SliceDuration
