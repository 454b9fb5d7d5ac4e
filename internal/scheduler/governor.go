package scheduler

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// journal/elastic-share.md gives the reasons for these values.
const (
	// Elastic work halves its speed for each baseline of added latency, or for each minHalvingDelay if that is longer.
	minHalvingDelay = 5 * time.Millisecond
	maxSlowdown     = 32
	// The slowdown follows a higher latency over about riseIntervalCount intervals, and a lower one over fallIntervalCount.
	riseIntervalCount, fallIntervalCount = 2, 4
	// A delay that remains above lastingSlowdown has another cause. The latency that counts as normal then rises above
	// the baseline, by a factor of two in 3.5 s. Below lastingSlowdown it returns four times as slowly.
	lastingSlowdown              = 4
	toleranceRise, toleranceFall = 1.0 / 35, 1.0 / 140
	// minBaselineSampleCount intervals always count toward the baseline, because a node may get its first users during a drain.
	minBaselineSampleCount = 5
	// An interval with less elastic work than maxBaselineCost counts toward the baseline.
	maxBaselineCost = 2 * SliceDuration
)

// governor derives the speed of a node's elastic work from the excess of a latency over its baseline.
// The speed is a function of that excess and not its integral, so the nodes of a cluster cannot drift apart.
type governor struct {
	slowdown atomic.Uint64 // The bits of a float64.

	mutex sync.Mutex
	// These describe the current interval. The mean of squares weights the tail of the latency.
	squareSum   float64
	sampleCount int
	elasticCost time.Duration

	baseline     medianEstimate
	halvingCount float64
	tolerance    float64 // The binary logarithm of the factor between the normal latency and baseline.
}

// getSlowdown returns the factor, from 1 to maxSlowdown, by which elastic work runs below its full speed.
func (g *governor) getSlowdown() float64 { return max(math.Float64frombits(g.slowdown.Load()), 1) }

func (g *governor) addElasticCost(cost time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.elasticCost += cost
}

func (g *governor) observeLatency(latency time.Duration, sampleCount int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.squareSum += float64(sampleCount) * latency.Seconds() * latency.Seconds()
	g.sampleCount += sampleCount
}

// ObserveWriteLatency reports the time that writeCount writes of users have spent at their shard's leader.
func (s *Scheduler) ObserveWriteLatency(latency time.Duration, writeCount int) {
	s.writeGovernor.observeLatency(latency, writeCount)
}

// ObserveSyncLatency reports the duration of a sync of the node's log. It delays the writes of the shards that the node follows too.
func (s *Scheduler) ObserveSyncLatency(latency time.Duration) {
	s.syncGovernor.observeLatency(latency, 1)
}

// GetSlowdowns returns the factors by which elastic work on the processors and on the disks runs below its full speed.
func (s *Scheduler) GetSlowdowns() (processors, disks float64) {
	processors = s.writeGovernor.getSlowdown()
	disks = max(processors, s.syncGovernor.getSlowdown())
	if s.saturation.isSaturated() { // Other processes cause most of the delay.
		processors, disks = min(processors, lastingSlowdown), max(s.syncGovernor.getSlowdown()/lastingSlowdown, 1)
	}
	if s.isFlushBehind.Load() {
		processors = maxSlowdown
	}
	return processors, disks
}

// NodeState is what EndInterval needs besides the latencies.
type NodeState struct {
	// ProcessorWait is how late the caller's timer ran. It stands for the delay of reads while nobody writes.
	ProcessorWait time.Duration
	// IsFlushBehind means that further merges would soon make every commit wait for the index.
	IsFlushBehind bool
}

// EndInterval adjusts the speed of elastic work. The node calls it ten times a second.
func (s *Scheduler) EndInterval(state NodeState) {
	s.isFlushBehind.Store(state.IsFlushBehind)
	s.writeGovernor.endInterval(state.ProcessorWait)
	s.syncGovernor.endInterval(0)
}

// endInterval uses idleExcess in place of the excess latency if the interval has no sample.
func (g *governor) endInterval(idleExcess time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	excess := idleExcess
	if g.sampleCount > 0 {
		latency := time.Duration(math.Sqrt(g.squareSum/float64(g.sampleCount)) * float64(time.Second))
		g.updateBaselineLocked(latency)
		excess = max(latency-g.getNormalLatencyLocked(), 0)
	}
	if g.getSlowdown() > lastingSlowdown && excess > 0 && g.sampleCount > 0 {
		g.tolerance += toleranceRise
	} else {
		g.tolerance = max(g.tolerance-toleranceFall, 0)
	}
	if target := float64(excess) / float64(max(g.getNormalLatencyLocked(), minHalvingDelay)); target > g.halvingCount {
		g.halvingCount = min(g.halvingCount+(target-g.halvingCount)/riseIntervalCount, math.Log2(maxSlowdown))
	} else {
		g.halvingCount += (target - g.halvingCount) / fallIntervalCount
	}
	g.slowdown.Store(math.Float64bits(math.Exp2(g.halvingCount)))
	g.squareSum, g.sampleCount, g.elasticCost = 0, 0, 0
}

func (g *governor) getNormalLatencyLocked() time.Duration {
	return time.Duration(float64(g.baseline.value) * math.Exp2(g.tolerance))
}

// updateBaselineLocked keeps the delay that elastic work causes out of the baseline.
func (g *governor) updateBaselineLocked(latency time.Duration) {
	hasElasticWork := g.elasticCost >= maxBaselineCost || g.getSlowdown() > lastingSlowdown
	if !hasElasticWork || latency < g.baseline.value || g.baseline.sampleCount < minBaselineSampleCount {
		g.baseline.addSample(latency)
	}
}
