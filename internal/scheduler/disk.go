package scheduler

import (
	"context"
	"time"
)

// diskPacer spaces the elastic operations of a disk while users are delayed. The smallest window
// still keeps a disk busy, and a log that shares the disk would wait for it in every sync.
type diskPacer struct {
	dispatcher
	scheduler *Scheduler
	duration  medianEstimate // Of an elastic operation.
}

// NewDisk returns the resource of an idle disk.
func (s *Scheduler) NewDisk() *Resource {
	p := &diskPacer{scheduler: s}
	p.hasCapacity = func() bool { return true }
	p.begin = func(*operation) time.Duration {
		s.writeGovernor.addElasticCost(p.duration.value)
		s.syncGovernor.addElasticCost(p.duration.value)
		slowdown := max(s.writeGovernor.getSlowdown(), s.syncGovernor.getSlowdown())
		// From a slowdown of 3, the disk is idle between two operations.
		return min(time.Duration(float64(p.duration.value)*(slowdown-1)/2), maxElasticPause)
	}
	r := s.NewResource()
	r.pacer = p
	return r
}

// waitForTurn reports whether the operation of ctx is elastic, and so has waited.
func (p *diskPacer) waitForTurn(ctx context.Context) (isElastic bool, err error) {
	if p == nil || !p.scheduler.MustYield(ctx) {
		return false, nil
	}
	return true, p.waitForStart(ctx, &operation{})
}

func (p *diskPacer) observeDuration(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.duration.addSample(duration)
}
