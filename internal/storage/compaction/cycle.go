package compaction

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	// A cycle looks up the bodies of every segment, so it starts only after the log has grown by
	// 1/growthDivisor, and by at least minGrowthSegments. This keeps the cost
	// per byte written constant.
	growthDivisor     = 4
	minGrowthSegments = 4
	// IdleCycleInterval is the time after which a cycle looks for deletes, which free space without
	// growing the log. It is shorter on a full disk. Such cycles take at most 1/idleDutyDivisor of the time.
	IdleCycleInterval = time.Minute
	idleDutyDivisor   = 50

	// A segment is emptied if at most this share of it is live. Copying costs
	// CPU and disk bandwidth, so the share rises only as free space runs out.
	maxLiveShareAtLowUsage = 0.25
	maxLiveShare           = 0.5
	maxLiveShareWhenFull   = 0.9
	// A disk has low usage while its free space is at least this multiple of the log's size.
	lowUsageFreeSpaceRatio = 4

	// minRelocationCost is the size that a smaller body counts as, because each costs an update of its row.
	minRelocationCost = 1 << 10
	// On a full disk only space counts, and the copy of a body has a record header.
	minRelocationCostWhenFull = 64
)

func (c *Compactor) isCycleDue(floor uint32, segmentCount int) bool {
	log := c.log.GetStatistics()
	if c.index.IsBacklogMoving() && !log.IsThrottling && getMaxLiveShare(log) == maxLiveShareAtLowUsage {
		return false // The lookups of a cycle cost about as much as those of the drain.
	}
	if segmentCount-c.minSegmentCount >= max(minGrowthSegments, segmentCount/growthDivisor) {
		return true
	}
	hasChanged := floor != c.lastFloor || c.index.GetMutationCount() != c.lastMutationCount
	elapsed := time.Since(c.lastStart)
	if log.IsFull || log.IsThrottling {
		return hasChanged && elapsed >= 2*c.lastScanDuration
	}
	return hasChanged && elapsed >= max(IdleCycleInterval, idleDutyDivisor*c.lastScanDuration)
}

func (c *Compactor) runCycle(ctx context.Context, floor uint32, segments []segmentlog.Segment) (victims []uint32, err error) {
	ctx, c.lastStart = scheduler.WithClass(ctx, SelectClass(c.log.GetStatistics())), time.Now()
	c.lastFloor, c.lastMutationCount, c.minSegmentCount = floor, c.index.GetMutationCount(), len(segments)

	victims, err = c.selectVictims(ctx, segments)
	c.lastScanDuration = time.Since(c.lastStart)
	if err != nil || len(victims) == 0 {
		return nil, err
	}
	for _, segment := range victims {
		if err := c.index.RelocateBodies(ctx, segment); err != nil {
			return nil, err
		}
	}
	c.cycleCount.Add(1)
	return victims, nil
}

// SelectClass returns the class of work that frees space in log. It must keep up with users' writes once space is short.
func SelectClass(log segmentlog.Statistics) scheduler.Class {
	if getMaxLiveShare(log) == maxLiveShareAtLowUsage {
		return scheduler.ClassMaintenance
	}
	return scheduler.ClassIngest
}

func getMaxLiveShare(log segmentlog.Statistics) float64 {
	switch {
	case log.IsFull, log.IsLow && log.IsThrottling:
		return maxLiveShareWhenFull
	case log.AvailableBytes >= lowUsageFreeSpaceRatio*log.SizeBytes:
		return maxLiveShareAtLowUsage
	default:
		return maxLiveShare
	}
}

// selectVictims returns those of segments that are worth emptying. Its
// measurement is only a guide: safety rests on Index.IsReferenced.
func (c *Compactor) selectVictims(ctx context.Context, segments []segmentlog.Segment) (victims []uint32, err error) {
	log, liveBytes := c.log.GetStatistics(), map[uint32]uint64{}
	for _, segment := range segments {
		if liveBytes[segment.ID], err = c.measureLiveBytes(ctx, segment.ID, uint64(getMaxLiveShare(log)*float64(segment.Size))); err != nil {
			return nil, err
		}
	}

	getLiveShare := func(segment segmentlog.Segment) float64 {
		return float64(liveBytes[segment.ID]) / float64(segment.Size)
	}
	slices.SortFunc(segments, func(a, b segmentlog.Segment) int { return cmp.Compare(getLiveShare(a), getLiveShare(b)) })
	// The copies exist beside the originals until the cycle ends. Other writes get half of any room beyond one segment.
	budget := min(c.log.GetSpace().GetCompactionBudget(), max(log.AvailableBytes/2, uint64(c.log.GetSegmentSize())))
	for _, segment := range segments {
		if getLiveShare(segment) > getMaxLiveShare(log) || liveBytes[segment.ID] > budget {
			break
		}
		budget -= liveBytes[segment.ID]
		victims = append(victims, segment.ID)
	}
	var keptBytes uint64
	for _, segment := range segments {
		if len(victims) == 0 || getLiveShare(segment) > getMaxLiveShare(log) {
			keptBytes += uint64(segment.Size)
		}
	}
	c.keptBytes.Store(keptBytes)
	return victims, nil
}

// measureLiveBytes returns the cost of relocating the bodies in segment. It stops counting above limit.
func (c *Compactor) measureLiveBytes(ctx context.Context, segment uint32, limit uint64) (liveBytes uint64, err error) {
	minCost := uint32(minRelocationCost)
	if c.log.IsFull() {
		minCost = minRelocationCostWhenFull
	}
	err = c.index.VisitBodies(ctx, segment, func(length uint32) bool {
		liveBytes += uint64(max(length, minCost))
		return liveBytes <= limit
	})
	return liveBytes, err
}
