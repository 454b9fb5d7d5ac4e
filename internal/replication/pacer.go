package replication

import (
	"context"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The pacer's unit of cost is the merge of one small object.
const (
	costOfSending = 0.3
	costOfByte    = 1.0 / (16 << 10)
)

// Rates are in units of cost per second and node. journal/pacing.md has the
// measurements behind these constants.
const (
	// minRate guarantees that a drain ends.
	minRate     = 1000
	initialRate = 3000
	// rateStep is added after each interval in which users noticed nothing.
	rateStep = 250
	// maxRateCut is the share of the rate that one interval can remove.
	maxRateCut = 0.2

	controlInterval = 100 * time.Millisecond
	// idleTimeout is the time without writes after which nothing is paced, and the
	// time without paced work after which latencies count toward the baseline.
	idleTimeout = time.Second

	// A write is slow if it exceeds the baseline's 99th percentile by both margins.
	absoluteMargin = 3 * time.Millisecond
	relativeMargin = 0.15
	// toleratedSlowShare is the share of slow writes that the rate converges to.
	toleratedSlowShare = 0.01

	// The baseline is the percentile of the last baselineSampleCount writes.
	baselineSampleCount = 4000
	initialBaseline     = 10 * time.Millisecond
	maxLatency          = 10 * time.Second
)

// pacer limits a node's background work so that users do not notice it. It
// learns the latency of writes while there is no such work. While there is, it
// raises the rate additively, and cuts it in proportion to the share of slow writes.
//
// A gateway writes to every shard, so each pacer sees the whole cluster's
// latency, and the rates of all nodes converge without coordination.
type pacer struct {
	mutex     sync.Mutex
	rate      float64
	nextStart time.Time // When the work admitted so far has been paid for.
	lastWrite time.Time

	baseline        time.Duration
	baselineSamples *hdrhistogram.Histogram // In microseconds.

	intervalStart         time.Time
	writeCount, slowCount int
}

func newPacer() *pacer {
	return &pacer{rate: initialRate, baseline: initialBaseline, baselineSamples: hdrhistogram.New(1, maxLatency.Microseconds(), 2)}
}

func (p *pacer) observeLatency(latency time.Duration) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastWrite = now
	if now.Sub(p.nextStart) > idleTimeout {
		p.learnBaselineLocked(latency)
	}
	p.writeCount++
	if latency > p.baseline+max(absoluteMargin, time.Duration(relativeMargin*float64(p.baseline))) {
		p.slowCount++
	}
	if now.Sub(p.intervalStart) >= controlInterval {
		p.adjustRateLocked()
		p.intervalStart, p.writeCount, p.slowCount = now, 0, 0
	}
}

func (p *pacer) learnBaselineLocked(latency time.Duration) {
	_ = p.baselineSamples.RecordValue(min(latency, maxLatency).Microseconds()) // The value is in range.
	if p.baselineSamples.TotalCount() == baselineSampleCount {
		p.baseline = time.Duration(p.baselineSamples.ValueAtQuantile(99)) * time.Microsecond
		p.baselineSamples.Reset()
	}
}

func (p *pacer) adjustRateLocked() {
	if p.nextStart.Before(p.intervalStart) {
		return // No paced work ran, so the interval says nothing about the rate.
	}
	if excess := float64(p.slowCount)/float64(p.writeCount) - toleratedSlowShare; excess > 0 {
		p.rate = max(minRate, p.rate*(1-min(maxRateCut, 2*excess)))
	} else if time.Until(p.nextStart) > 0 {
		p.rate += rateStep
	}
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
	rate := p.getRate()
	if rate == 0 {
		return nil
	}
	p.mutex.Lock()
	now := time.Now()
	delay := max(p.nextStart.Sub(now), 0)
	p.nextStart = now.Add(delay + time.Duration(cost/rate*float64(time.Second)))
	p.mutex.Unlock()
	return sleep(ctx, delay)
}
