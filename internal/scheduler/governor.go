package scheduler

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// journal/write-tail.md and journal/elastic-share.md give the reasons for these values.
const (
	// An added latency counts in multiples of the baseline, or of minReferenceLatency if that is longer.
	minReferenceLatency = 5 * time.Millisecond
	maxSlowdown         = 32
	// The latency is the mean of filterIntervalCount intervals without the ignoredIntervalCount worst, so that a stall of the machine has
	// no effect. A median would also ignore a slowed disk's operations, which are up to maxElasticPause apart.
	filterIntervalCount, ignoredIntervalCount = 10, 2
	// maxIdleIntervalCount intervals without a sample leave the latency unchanged, because a stalled operation yields none.
	maxIdleIntervalCount = 10
	// A delay that remains above lastingSlowdown has another cause. The latency that counts as normal then rises above
	// the baseline, by a factor of two in 3.5 s. Below lastingSlowdown it returns four times as slowly.
	lastingSlowdown              = 4
	toleranceRise, toleranceFall = 1.0 / 35, 1.0 / 140
	// minBaselineSampleCount intervals always count toward the baseline, because a node may get its first users during a drain.
	minBaselineSampleCount = 5
	// An interval with less elastic work than maxBaselineCost counts toward the baseline.
	maxBaselineCost = 2 * SliceDuration
	// These are the slowdowns that one reference latency adds. Another node can take a pack's fragment, but not a shard's records.
	processorGain, transferGain = 1, 4
	// A drain's records also delay the replication of users' writes, so a drain follows their whole latency (journal/drain-control-loop.md).
	// On shared cores that needs a slowdown above lastingSlowdown for as long as the drain lasts.
	drainGain, lastingDrainSlowdown = 1.5, 12
	// drainInertia is the part of a fall of that slowdown that waits for the next interval. Offers take about a second
	// from their reading to their merge, so a slowdown that fell at once would oscillate.
	drainInertia = 0.9
)

// LatencySamples summarizes latencies so that the long ones weigh more. The zero value has no samples.
type LatencySamples struct {
	squareSum   float64
	sampleCount int
}

// AddSamples adds sampleCount samples of latency.
func (l *LatencySamples) AddSamples(latency time.Duration, sampleCount int) {
	l.squareSum += float64(sampleCount) * latency.Seconds() * latency.Seconds()
	l.sampleCount += sampleCount
}

// GetRootMeanSquare returns zero unless hasSamples.
func (l *LatencySamples) GetRootMeanSquare() (latency time.Duration, hasSamples bool) {
	return time.Duration(math.Sqrt(l.squareSum/float64(max(l.sampleCount, 1))) * float64(time.Second)), l.sampleCount > 0
}

// governor derives the speed of a node's elastic work from the excess of a latency over its baseline.
// The speed is a function of that excess and not its integral, so the nodes of a cluster cannot drift apart.
type governor struct {
	slowdown atomic.Uint64 // The bits of a float64.
	// These are zero except for the drainGovernor. See lastingDrainSlowdown and drainInertia.
	lastingSlowdown, inertia float64

	mutex sync.Mutex
	// These describe the current interval.
	samples     LatencySamples
	elasticCost time.Duration

	recentLatencies   []time.Duration // Of the last intervals with samples, oldest first.
	idleIntervalCount int
	baseline          medianEstimate
	tolerance         float64 // The binary logarithm of the factor between the normal latency and baseline.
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
	g.samples.AddSamples(latency, sampleCount)
}

// ObserveApplyLatency reports the time from the commit of writeCount writes of users until this node, their leader, had applied them.
func (s *Scheduler) ObserveApplyLatency(latency time.Duration, writeCount int) {
	s.applyGovernor.observeLatency(latency, writeCount)
}

// ObserveWriteLatency reports the time from the arrival of writeCount writes of users at this node, their leader, until it had applied them.
func (s *Scheduler) ObserveWriteLatency(latency time.Duration, writeCount int) {
	s.drainGovernor.observeLatency(latency, writeCount)
}

// ObserveCommitLatency reports the time that the recent writes of one shard's users took to replicate to or from this node.
func (s *Scheduler) ObserveCommitLatency(latency time.Duration) {
	s.writeGovernor.observeLatency(latency, 1)
}

// ObserveSyncLatency reports the duration of a sync of the node's log.
func (s *Scheduler) ObserveSyncLatency(latency time.Duration) {
	s.syncGovernor.observeLatency(latency, 1)
}

// GetSlowdowns returns the factors by which elastic work on the processors and on the disks runs below its full speed.
func (s *Scheduler) GetSlowdowns() (processors, disks float64) {
	processors = max(s.applyGovernor.getSlowdown(), s.getMergeSlowdown())
	disks = max(s.writeGovernor.getSlowdown(), s.syncGovernor.getSlowdown())
	if s.isFlushBehind.Load() {
		processors = maxSlowdown
	}
	return processors, disks
}

// GetDrainSlowdown returns the slowdown that the whole latency of users' writes imposes while the node receives a backlog, and otherwise 1.
func (s *Scheduler) GetDrainSlowdown() float64 {
	if !s.IsDraining() {
		return 1
	}
	return s.drainGovernor.getSlowdown()
}

// LimitOperationSize returns the bytes, up to byteCount, that one operation on a disk should cover in the class of ctx.
// A sync of the log waits for the operation in progress, so rarer operations alone would not shorten that wait.
func (r *Resource) LimitOperationSize(ctx context.Context, byteCount int64) int64 {
	if !r.scheduler.MustYield(ctx) {
		return byteCount
	}
	slowdown := r.scheduler.syncGovernor.getSlowdown()
	return int64(float64(byteCount) / (slowdown * slowdown))
}

// NodeState is what EndInterval needs besides the latencies.
type NodeState struct {
	// ProcessorWait is how late the caller's timer ran. It delays reads too.
	ProcessorWait time.Duration
	// IsFlushBehind means that further merges would soon make every commit wait for the index.
	IsFlushBehind bool
}

// EndInterval adjusts the speed of elastic work. The node calls it ten times a second.
func (s *Scheduler) EndInterval(state NodeState) {
	s.isFlushBehind.Store(state.IsFlushBehind)
	s.applyGovernor.endInterval(processorGain, state.ProcessorWait, true)
	s.writeGovernor.endInterval(transferGain, 0, false)
	s.syncGovernor.endInterval(transferGain, 0, false)
	if s.IsDraining() { // The work of its sender and of other receivers counts too.
		s.drainGovernor.addElasticCost(maxBaselineCost)
	}
	s.drainGovernor.endInterval(drainGain, 0, false)
}

// endInterval adds extraLatency to that of the interval's samples. An interval without samples is idle unless hasExtraLatency.
func (g *governor) endInterval(gain float64, extraLatency time.Duration, hasExtraLatency bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if latency, hasSamples := g.samples.GetRootMeanSquare(); hasSamples || hasExtraLatency {
		g.addLatencyLocked(latency + extraLatency)
	} else if g.idleIntervalCount++; g.idleIntervalCount > maxIdleIntervalCount {
		g.recentLatencies = nil
	}
	excess := max(g.getFilteredLatencyLocked()-g.getNormalLatencyLocked(), 0)
	if g.getSlowdown() > cmp.Or(g.lastingSlowdown, lastingSlowdown) && excess > 0 {
		g.tolerance += toleranceRise
	} else {
		g.tolerance = max(g.tolerance-toleranceFall, 0)
	}
	slowdown := 1 + gain*float64(excess)/float64(max(g.getNormalLatencyLocked(), minReferenceLatency))
	slowdown += g.inertia * max(g.getSlowdown()-slowdown, 0)
	g.slowdown.Store(math.Float64bits(min(slowdown, maxSlowdown)))
	g.samples, g.elasticCost = LatencySamples{}, 0
}

// addLatencyLocked keeps the delay that elastic work causes out of the baseline.
func (g *governor) addLatencyLocked(latency time.Duration) {
	g.recentLatencies, g.idleIntervalCount = append(g.recentLatencies[max(len(g.recentLatencies)+1-filterIntervalCount, 0):], latency), 0
	hasElasticWork := g.elasticCost >= maxBaselineCost || g.getSlowdown() > lastingSlowdown
	if filtered := g.getFilteredLatencyLocked(); !hasElasticWork || filtered < g.baseline.value || g.baseline.sampleCount < minBaselineSampleCount {
		g.baseline.addSample(filtered)
	}
}

// getFilteredLatencyLocked returns zero for an idle governor.
func (g *governor) getFilteredLatencyLocked() (mean time.Duration) {
	sorted := slices.Sorted(slices.Values(g.recentLatencies))
	sorted = sorted[:len(sorted)-len(sorted)*ignoredIntervalCount/filterIntervalCount]
	for _, latency := range sorted {
		mean += latency / time.Duration(len(sorted))
	}
	return mean
}

// getNormalLatencyLocked lets the tolerance raise a baseline near zero as fast as one of minReferenceLatency.
func (g *governor) getNormalLatencyLocked() time.Duration {
	return g.baseline.value + time.Duration(float64(max(g.baseline.value, minReferenceLatency))*(math.Exp2(g.tolerance)-1))
}
