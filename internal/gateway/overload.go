package gateway

import (
	"cmp"
	"math"
	"time"
)

const (
	// maxPendingCost is a node's peak rate during an election, with slack.
	maxPendingCost = 4096
	// A node that cannot keep up admits what it completes in maxQueueDelay, within
	// these bounds. At its peak rate, the upper one is a queue of about 200 ms.
	minSustainedCost, maxSustainedCost = 256, 2048
	maxQueueDelay                      = time.Second
	rateInterval                       = 250 * time.Millisecond
	// burstTimeout is how long that limit may be exceeded. It lets a node absorb
	// an election or a switchover, and then work off the queue.
	burstTimeout = 1500 * time.Millisecond
	// recoveryPeriod is how long the limit must hold for a burst or an overload to end. Replies
	// arrive in batches, so the queue dips even under overload.
	recoveryPeriod = 500 * time.Millisecond
)

// overloadDetector tells a burst from sustained overload. Its costs are those of requestQueue.
type overloadDetector struct {
	isOverloaded                 bool
	burstStartedAt, lastExcessAt time.Time
	// isExceeded is set while the demand of several users is too high. Clients that wait for one batch of replies send nothing meanwhile, which is no recovery.
	isExceeded bool

	sustainedLimit       int64
	intervalStartedAt    time.Time
	completedAtLastStart int64
}

// observeDemand updates isOverloaded and sustainedLimit. completedCost is cumulative.
func (d *overloadDetector) observeDemand(now time.Time, demand, completedCost int64, hasWaiters, isShared bool) {
	elapsed, cost := now.Sub(d.intervalStartedAt), completedCost-d.completedAtLastStart
	if (elapsed >= rateInterval && cost > 0) || elapsed >= burstTimeout {
		rate := math.Inf(1)
		// A stall has no rate, and neither has an interval in which the node was mostly not busy.
		if elapsed < burstTimeout {
			rate = float64(cost) / elapsed.Seconds()
		}
		d.sustainedLimit = int64(min(max(rate*maxQueueDelay.Seconds(), minSustainedCost), maxSustainedCost))
		d.intervalStartedAt, d.completedAtLastStart = now, completedCost
	}
	if now.Sub(d.lastExcessAt) > recoveryPeriod && !hasWaiters && !d.isExceeded {
		d.burstStartedAt, d.isOverloaded = now, false
	}
	if d.isExceeded = isShared && demand >= d.sustainedLimit; hasWaiters || demand >= d.sustainedLimit {
		d.lastExcessAt = now
		// An older limit was measured before a stall.
		isLimitCurrent := now.Sub(d.intervalStartedAt) < rateInterval
		d.isOverloaded = d.isOverloaded || hasWaiters || (isLimitCurrent && now.Sub(d.burstStartedAt) > burstTimeout)
	}
}

const (
	// A probe starts at each multiple of probeInterval on the wall clock, so that all gateways empty the shards' queues together.
	probeInterval                      = 4 * time.Second
	minProbeDuration, maxProbeDuration = 40 * time.Millisecond, time.Second
	minDrainTimeout                    = 150 * time.Millisecond
	initialDrainTimeout                = 2 * time.Second
	minProbeSampleCount                = 4
	minWindow                          = 4
	// targetLatencyRatio is the latency at which the window settles, over that of the probes. See journal/fair-admission.md.
	targetLatencyRatio = 4
	// While the goodput is below minGoodputRatio of its recent peak, the latency may reach maxExcessRatio times the target.
	maxExcessRatio        = 3
	minGoodputRatio       = 0.9
	peakRateHalfLife      = 30 * time.Second
	minAdjustmentInterval = 50 * time.Millisecond
	// latencyOffset is added to every latency, so that the scheduling delays of the fastest reads do not dominate.
	latencyOffset = time.Millisecond
)

// latencyWindow finds the cost in flight that keeps the cluster busy and its queues short. Those queues are FIFO, so whatever
// waits there delays every user of every gateway. As in BBR, a periodic probe with minWindow measures the latency without them.
type latencyWindow struct {
	size                         float64
	targetLatency, probedLatency time.Duration // Zero if the last probe had no sample.

	isProbing, isRefilling bool
	// stalledCost did not end when the probe drained the queues. It awaits an unavailable shard, and is not counted.
	stalledCost int64
	probeIndex  int64 // The wall clock at the last probe, in units of probeInterval.

	// The completed cost a second: of the last interval, smoothed over a second, and the decaying maximum of that.
	rate, meanRate, peakRate float64
	rateStartedAt            time.Time
	completedAtRateStart     int64

	// The samples since intervalStartedAt. A geometric mean ignores the few requests that wait for an election.
	intervalStartedAt, firstSampleAt time.Time
	sampleCount                      int
	logLatencySum                    float64
}

func (w *latencyWindow) recordRequest(admittedAt, now time.Time) {
	if !w.isProbing || admittedAt.After(w.intervalStartedAt) {
		if w.sampleCount++; w.sampleCount == 1 {
			w.firstSampleAt = admittedAt
		}
		w.logLatencySum += math.Log(float64(now.Sub(admittedAt) + latencyOffset))
	}
}

// observeRate updates rate and peakRate, except during a probe.
func (w *latencyWindow) observeRate(now time.Time, completedCost int64) {
	if elapsed := now.Sub(w.rateStartedAt); !w.isProbing && !w.rateStartedAt.IsZero() {
		if elapsed < max(rateInterval/2, 4*w.targetLatency) {
			return
		}
		w.rate = float64(completedCost-w.completedAtRateStart) / elapsed.Seconds()
		w.meanRate += (w.rate - w.meanRate) * min(elapsed.Seconds(), 1)
		w.peakRate = max(w.meanRate, w.peakRate*math.Exp2(-float64(elapsed)/float64(peakRateHalfLife)))
	}
	w.rateStartedAt, w.completedAtRateStart = now, completedCost
}

// getMeanLatency returns nanoseconds, and the target if there is no sample.
func (w *latencyWindow) getMeanLatency() float64 {
	if w.sampleCount == 0 {
		return float64(w.targetLatency)
	}
	return math.Exp(w.logLatencySum / float64(w.sampleCount))
}

// finishProbe takes the lower of two probes, because one can meet a garbage collection or a stalled disk.
func (w *latencyWindow) finishProbe() {
	previous, previousTarget := w.probedLatency, cmp.Or(w.targetLatency, maxQueueDelay)
	if w.isProbing, w.probedLatency = false, 0; w.sampleCount > 0 {
		w.probedLatency = time.Duration(w.getMeanLatency())
	}
	w.targetLatency = targetLatencyRatio * min(w.probedLatency, cmp.Or(previous, w.probedLatency))
	if w.targetLatency > 0 && w.targetLatency < previousTarget {
		w.size *= float64(w.targetLatency) / float64(previousTarget)
	}
}

// updateLimit returns the cost that may be in flight. The window starts from sustainedLimit, which does not bound it: each probe lowers that limit.
func (w *latencyWindow) updateLimit(now, wallClock time.Time, pendingCost, completedCost, sustainedLimit int64) int64 {
	elapsed, probeIndex := now.Sub(w.intervalStartedAt), wallClock.UnixNano()/int64(probeInterval)
	w.observeRate(now, completedCost)
	excessRatio, drainTimeout := w.getMeanLatency()/float64(w.targetLatency), initialDrainTimeout
	if w.targetLatency > 0 {
		drainTimeout = max(2*w.targetLatency, minDrainTimeout)
	}
	switch {
	case w.isProbing && elapsed < drainTimeout+maxProbeDuration && (w.sampleCount < minProbeSampleCount || now.Sub(w.firstSampleAt) < minProbeDuration):
		if elapsed > drainTimeout && w.sampleCount == 0 && w.stalledCost == 0 {
			w.stalledCost = pendingCost
		}
		return minWindow + w.stalledCost
	case w.isProbing:
		w.finishProbe()
		w.isRefilling = true
	case probeIndex != w.probeIndex:
		w.isProbing, w.probeIndex, w.stalledCost = true, probeIndex, 0
		w.size = cmp.Or(w.size, float64(sustainedLimit)) // finishProbe scales it from maxQueueDelay to the target.
	case elapsed < minAdjustmentInterval || float64(elapsed) < 2*w.getMeanLatency():
		return int64(w.size)
	case w.isRefilling: // These samples met the empty queues of the probe.
		w.isRefilling = false
	case w.sampleCount == 0 || w.targetLatency == 0: // Requests for an unavailable shard fill the window.
		w.size *= 1.25
	case w.rate < minGoodputRatio*w.peakRate && excessRatio > 1 && excessRatio < maxExcessRatio:
		// The latency has another cause, or the window is too small for full batches.
		w.size = w.size*1.1 + 1
	default: // The added unit lets the windows of all gateways converge to one size.
		w.size = w.size*min(max(math.Sqrt(1/excessRatio), 0.8), 2) + 1
	}
	w.size = min(max(w.size, minWindow), maxSustainedCost)
	if w.intervalStartedAt, w.sampleCount, w.logLatencySum = now, 0, 0; w.isProbing {
		return minWindow
	}
	return int64(w.size)
}
