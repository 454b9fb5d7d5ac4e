package replication

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
)

// The pacer's unit of cost is one small object, sent or merged.
// A delete or a metadata edit has no body, so it is merged at twice that rate.
const (
	costOfRecord = 0.5
	costOfBody   = 0.5
	costOfByte   = 1.0 / (16 << 10)
)

// Rates are in units of cost per second and node. journal/pacing.md has the
// measurements behind these constants.
const (
	// referenceRate is the rate at which writes may be slowed by the tolerated delay.
	referenceRate = 6500
	// The tolerated delay is the larger of these.
	absoluteDelay = 2500 * time.Microsecond
	relativeDelay = 0.25
	// A delay below 1/maxHeadroom of the tolerated one cannot be told from noise.
	maxHeadroom = 16

	controlInterval = 50 * time.Millisecond
	// One interval changes the rate by at most these factors.
	maxIncrease, maxDecrease = 1.04, 0.85
	// recentWeight is the weight of one interval in the recent latency.
	recentWeight = 0.25
	// The baseline is the median over this many intervals. An average would learn
	// the disturbance that precedes a drain, when the old primary reconnects.
	minBaselineIntervals, maxBaselineIntervals = 20, 400
	// maxLatencyRatio caps each latency at a multiple of the baseline, so that a
	// stall with another cause, such as an election, has a bounded effect.
	maxLatencyRatio = 6

	// idleTimeout is the time without writes after which nothing is paced, and the
	// time without paced work after which latencies count toward the baseline.
	idleTimeout = time.Second
)

// pacer limits a node's background work so that users do not notice it.
//
// It learns the mean latency of writes while there is no such work. While there
// is, the excess over that baseline is the delay that the work causes, and the
// rate falls as it grows. A gateway writes to every shard, so all nodes see about
// the same delay, choose about the same rate, and finish together without coordination.
type pacer struct {
	firstWaiter chan struct{}

	mutex     sync.Mutex
	rate      float64
	minRate   float64
	nextStart time.Time // When the work admitted so far has been paid for.
	lastWrite time.Time

	// Mean latencies in seconds.
	recent, baseline float64
	idleMeans        []float64 // Of the latest intervals without background work, oldest first.

	intervalStart          time.Time
	writeCount, latencySum float64
}

func newPacer() *pacer {
	return &pacer{firstWaiter: make(chan struct{}, 1), rate: control.DefaultMinDrainRate, minRate: control.DefaultMinDrainRate}
}

func (p *pacer) setMinRate(rate int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.minRate = float64(max(rate, control.DefaultMinDrainRate))
}

func (p *pacer) observeLatency(latency time.Duration) {
	now, seconds := time.Now(), latency.Seconds()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.lastWrite) > idleTimeout {
		p.rate, p.intervalStart = p.minRate, now
	}
	p.lastWrite = now
	if p.baseline > 0 {
		seconds = min(seconds, maxLatencyRatio*p.baseline)
	}
	p.writeCount++
	p.latencySum += seconds
	if now.Sub(p.intervalStart) >= controlInterval {
		p.endIntervalLocked(now, p.latencySum/p.writeCount)
		p.intervalStart, p.writeCount, p.latencySum = now, 0, 0
	}
}

func (p *pacer) endIntervalLocked(now time.Time, mean float64) {
	if p.baseline == 0 {
		p.recent = mean
	}
	p.recent += recentWeight * (mean - p.recent)
	if now.Sub(p.nextStart) > idleTimeout || len(p.idleMeans) < minBaselineIntervals {
		p.idleMeans = append(p.idleMeans[max(0, len(p.idleMeans)+1-maxBaselineIntervals):], mean)
		p.baseline = slices.Sorted(slices.Values(p.idleMeans))[len(p.idleMeans)/2]
	}

	target := computeTargetRate(p.recent, p.baseline)
	if p.nextStart.Before(now) { // The rate is not in use, so nothing shows that a higher one is safe.
		target = min(target, max(p.rate, referenceRate/2))
	}
	p.rate = max(p.minRate, min(max(target, p.rate*maxDecrease), p.rate*maxIncrease))
}

// computeTargetRate maps mean latencies, in seconds, to a rate. Up to four times the
// tolerated delay the rate follows only the square root of the delay: while few shards
// drain, the mean hardly shows how slow they are. Beyond that it is inversely proportional.
func computeTargetRate(recent, baseline float64) float64 {
	tolerated := max(absoluteDelay.Seconds(), relativeDelay*baseline)
	headroom := tolerated / max(recent-baseline, tolerated/maxHeadroom)
	return referenceRate * min(math.Sqrt(headroom), 2*headroom)
}

// getRate returns the current limit, or 0 if no user is writing and there is none.
func (p *pacer) getRate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.lastWrite) > idleTimeout {
		return 0
	}
	return p.rate
}

// wait returns when work of the given cost may start.
func (p *pacer) wait(ctx context.Context, cost float64) error {
	if p.getRate() == 0 {
		return nil
	}
	// Only the first waiter is scheduled, so a new rate applies to all the others.
	if err := acquire(ctx, p.firstWaiter); err != nil {
		return err
	}
	defer func() { <-p.firstWaiter }()
	p.mutex.Lock()
	now := time.Now()
	delay := max(p.nextStart.Sub(now), 0)
	p.nextStart = now.Add(delay + time.Duration(cost/p.rate*float64(time.Second)))
	p.mutex.Unlock()
	return wait.Sleep(ctx, delay)
}
