package scheduler

import (
	"context"
	"math"
	"sync/atomic"
)

// A node without users has no latency to follow, but the other processes of its machine may have users.
// journal/saturated-machine.md gives the reasons for these values.
const (
	// The load is the number of runnable threads per core. Background work halves its speed for each halvingLoad above maxNormalLoad.
	maxNormalLoad, halvingLoad = 1.15, 0.25
	// loadSampleCount is about the number of samples over which the load is averaged.
	loadSampleCount = 3
	// From saturatedSlowdown on, the machine counts as saturated.
	saturatedSlowdown = 2
	maxBatchSlowdown  = 16
)

// saturation derives the speed of background work from the length of the kernel's run queues. A core that is
// idle or stolen by its host adds no runnable thread, so only a machine with more work than cores has a slowdown.
type saturation struct {
	load     float64
	slowdown atomic.Uint64 // The bits of a float64.
}

func (s *saturation) getSlowdown() float64 { return max(math.Float64frombits(s.slowdown.Load()), 1) }

func (s *saturation) isSaturated() bool { return s.getSlowdown() >= saturatedSlowdown }

// observeLoad must not be called concurrently.
func (s *saturation) observeLoad(load float64) {
	if s.load == 0 {
		s.load = load
	}
	s.load += (load - s.load) / loadSampleCount
	s.slowdown.Store(math.Float64bits(min(math.Exp2((s.load-maxNormalLoad)/halvingLoad), maxBatchSlowdown)))
}

func (s *Scheduler) getBatchCapacity() float64 {
	return maxElasticShare * float64(getThreadCount()) / s.saturation.getSlowdown()
}

// AdmitBatch waits until a sender may read a batch in the class of ctx. Only elastic work on an overloaded machine waits.
// Most of a batch's cost arises later and on other nodes, so each is charged one slice.
func (s *Scheduler) AdmitBatch(ctx context.Context) error {
	if GetClass(ctx) < ClassRepair || s.saturation.getSlowdown() == 1 {
		return nil
	}
	return s.batches.waitForStart(ctx, &operation{isDeferred: true, cost: SliceDuration})
}
