package scheduler

import (
	"context"
	"time"
)

// journal/fragment-grants.md gives the reasons for these values.
const (
	// maxGrantedBytes covers two round trips of 150 ms at 160 MB/s.
	maxGrantedBytes = 48 << 20
	// maxInflowDepth is the mean number of granted writes at each disk while users see no delay.
	maxInflowDepth = 8
	// writesPerDiskOperation converts the depth of a disk to writes, which also spend time in the page cache and in their final sync.
	writesPerDiskOperation = 2
	// writeTimeSampleCount is about the number of writes whose time is averaged. initialWriteTime precedes the first.
	writeTimeSampleCount = 4
	initialWriteTime     = 20 * time.Millisecond
)

// Inflow grants other nodes the permission to send writes to this node's disks. A wait at the disk would
// come after the bytes have delayed users on the network, and after their sender has committed to this node.
// Grants are evenly spaced, by the time that recent writes took and by the slowdown. It is safe for concurrent use.
type Inflow struct {
	dispatcher
	scheduler    *Scheduler
	getDiskCount func() int

	grantedBytes int64
	writeTime    time.Duration
	refundCount  int // Of unused grants, whose successors need no interval.
}

// Grant is the permission for one write.
type Grant struct {
	inflow    *Inflow
	byteCount int64
}

// NewInflow returns the inflow of an idle node.
func (s *Scheduler) NewInflow(getDiskCount func() int) *Inflow {
	f := &Inflow{scheduler: s, getDiskCount: getDiskCount, writeTime: initialWriteTime}
	f.hasCapacity = func() bool { return f.grantedBytes < maxGrantedBytes }
	f.begin = f.beginGrantLocked
	return f
}

// Acquire waits, in the class of ctx, until a write of byteCount bytes may be sent. The write must not yield again. The caller must release the result.
func (f *Inflow) Acquire(ctx context.Context, byteCount int64) (Grant, error) {
	if err := f.waitForStart(ctx, &operation{byteCount: byteCount, isDeferred: f.scheduler.MustYield(ctx)}); err != nil {
		return Grant{}, err
	}
	return Grant{f, byteCount}, nil
}

func (f *Inflow) beginGrantLocked(started *operation) time.Duration {
	f.grantedBytes += started.byteCount
	if f.refundCount > 0 {
		f.refundCount--
		return 0
	}
	depth := float64(maxInflowDepth)
	if started.isDeferred {
		depth = min(depth, writesPerDiskOperation*f.scheduler.getElasticDiskDepth())
		f.scheduler.writeGovernor.addElasticCost(f.writeTime)
		f.scheduler.syncGovernor.addElasticCost(f.writeTime)
	}
	return min(time.Duration(float64(f.writeTime)/depth/float64(max(f.getDiskCount(), 1))), maxElasticPause)
}

// Release ends a grant whose write has spent writeTime at a disk. That is zero for an unused grant, and a lower bound unless isComplete is set.
func (g Grant) Release(writeTime time.Duration, isComplete bool) {
	f := g.inflow
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.grantedBytes -= g.byteCount
	if isComplete || writeTime > f.writeTime {
		f.writeTime += (writeTime - f.writeTime) / writeTimeSampleCount
	} else if writeTime == 0 {
		f.refundCount = min(f.refundCount+1, f.waiting.Len())
	}
	f.dispatchLocked()
}
