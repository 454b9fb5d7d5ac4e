package scheduler

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

// A node without users has no latency to follow, but the processes that share its cores may have users. It follows the time that
// its own threads wait in the kernel's run queues instead. journal/saturated-machine.md gives the reasons for these values.
const (
	// The wait ratio is the threads' time in run queues divided by their time on cores.
	// Background work halves its speed for each halvingWaitRatio above maxNormalWaitRatio.
	maxNormalWaitRatio, halvingWaitRatio = 0.5, 0.2
	maxContentionSlowdown                = 16
	// From contendedSlowdown on, the node counts as contended.
	contendedSlowdown = 2
	// minBusyShare is the share of the machine's time from which a wait counts. Below it, the wait is for a core that its host has stolen.
	minBusyShare = 0.7
	// contentionSampleCount is about the number of samples over which the times are averaged.
	contentionSampleCount = 3
)

// processorSample describes one interval.
type processorSample struct {
	runTime, waitTime time.Duration // Of the process's threads.
	busyShare         float64       // Of the machine's cores. Idle and stolen time are not busy.
}

// contention derives the speed of background work from the run-queue delay of the process.
type contention struct {
	runTime, waitTime time.Duration // Decaying sums.
	slowdown          atomic.Uint64 // The bits of a float64.
}

func (c *contention) getSlowdown() float64 { return max(math.Float64frombits(c.slowdown.Load()), 1) }

// observeSample must not be called concurrently.
func (c *contention) observeSample(sample processorSample) {
	c.runTime += sample.runTime - c.runTime/contentionSampleCount
	c.waitTime -= c.waitTime / contentionSampleCount
	if sample.busyShare >= minBusyShare {
		c.waitTime += sample.waitTime
	}
	waitRatio := float64(c.waitTime) / float64(max(c.runTime, SliceDuration))
	c.slowdown.Store(math.Float64bits(min(math.Exp2((waitRatio-maxNormalWaitRatio)/halvingWaitRatio), maxContentionSlowdown)))
}

// IsContended reports whether the node has no users, and its threads wait for cores that other threads occupy.
func (s *Scheduler) IsContended() bool { return s.contention.getSlowdown() >= contendedSlowdown }

func (s *Scheduler) getBatchCapacity() float64 {
	return maxElasticShare * float64(getThreadCount()) / s.contention.getSlowdown()
}

// AdmitBatch waits until a sender may read a batch in the class of ctx. Only a backlog waits, and only while the node's threads wait for cores.
// Most of a batch's cost arises later and on other nodes, so each is charged one slice.
func (s *Scheduler) AdmitBatch(ctx context.Context) error {
	if GetClass(ctx) < ClassDrain || s.contention.getSlowdown() == 1 {
		return nil
	}
	return s.batches.waitForStart(ctx, &operation{isDeferred: true, cost: SliceDuration})
}

func (c *contention) reset() {
	c.runTime, c.waitTime = 0, 0
	c.slowdown.Store(0)
}
