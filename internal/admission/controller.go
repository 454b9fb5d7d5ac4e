package admission

import (
	"math"
	"time"
)

// journal/admission.md gives the reasons for these values.
const (
	// A repair or a drain starts at the rate that takes initialProcessorShare of a node's processors.
	initialProcessorShare = 0.18
	// One decision changes the rate by at most a factor of exp(gain), which it reaches
	// when the rise differs from the tolerated one by proportionalBand times the latter.
	gain, proportionalBand = 0.125, 0.5
	// Elastic work loads all nodes, whereas the slowest are mostly slow for reasons of their own. So up to the initial
	// rate, the median node may have the tolerated rise, and the slowest slowNodeTolerance times as much.
	slowNodeTolerance = 4
	// A decision waits for minRequestCount requests, but no longer than maxDecisionInterval.
	maxDecisionInterval = time.Second

	// An overload is a rise above the tolerated one. If it persists while the rate falls by
	// probeRatio, it may have another cause, such as more users or a lost node. A probe then
	// measures the baseline again, so the delay that remains at the minimum rate no longer counts.
	probeRatio = 4
	// A smaller delay may have one too. It starts a probe once the rate has fallen by slowProbeRatio since a baseline of slowProbeAge.
	slowProbeRatio = 1.5
	slowProbeAge   = 9 * time.Second
	// A tail that is staleBaselineExcess times the tolerated rise below the baseline shows that a delay has ended.
	staleBaselineExcess = 2
	// baselineLifetime bounds the time for which any other change of users' load goes unnoticed.
	baselineLifetime = time.Minute
	// settlingTime is how long a rate takes to reach the flows and to show in the reports.
	settlingTime  = 2 * reportInterval
	probeDuration = settlingTime + 4*reportInterval
)

// controller finds the highest rate per node at which the tail of users' latency stays near its baseline.
type controller struct {
	// idleBaseline precedes the repair or drain, and previousBaseline the last probe.
	baseline, previousBaseline, idleBaseline baseline

	measuredAt time.Time // When baseline got its last sample.
	sample     sample
	decidedAt  time.Time

	limits                                          Limits
	nodeRate, rateBeforeOverload, rateAfterBaseline Rate
	// isProbing holds the flows at the minimum rate until the baseline has been measured again.
	isProbing bool
	loadedAt  time.Time // When repair or a drain last ran at nodeRate.
}

func (c *controller) getNodeRate() Rate {
	if c.isProbing {
		return c.limits.getMinRate()
	}
	return max(c.nodeRate, c.limits.getMinRate())
}

// isPressing reports whether the work of demand should end as soon as users permit.
func isPressing(demand Demand) bool { return demand.Class < ClassMaintenance }

// updateRate runs once in each reportInterval.
func (c *controller) updateRate(demands []Demand, limits Limits) {
	if c.limits = limits; c.nodeRate == 0 {
		c.nodeRate = limits.getInitialRate()
	}
	now, usedRate := time.Now(), getUsedNodeRate(demands, limits.NodeCount)
	isLoaded := !c.isProbing && usedRate > 0
	if isLoaded {
		c.loadedAt = now
	}
	if !c.sample.hasTail() && now.Sub(c.decidedAt) < maxDecisionInterval {
		return
	}
	if !isLoaded {
		c.measureBaseline()
	} else if len(c.sample) > 0 {
		c.followLatency(usedRate)
	}
	c.sample, c.decidedAt = nil, now
}

func (c *controller) measureBaseline() {
	if time.Since(c.loadedAt) > settlingTime && len(c.sample) > 0 {
		c.baseline.addSample(c.sample)
		c.measuredAt = time.Now()
	}
	if time.Since(c.loadedAt) < probeDuration {
		return
	}
	if !c.isProbing {
		c.nodeRate, c.idleBaseline = c.limits.getInitialRate(), c.baseline
	} else if c.baseline.getExcessOver(&c.previousBaseline) > 1 { // No cut would have brought users within the tolerance.
		c.nodeRate = max(c.nodeRate, min(c.rateAfterBaseline, c.limits.getInitialRate()))
	}
	c.nodeRate = max(c.nodeRate, c.limits.getMinRate())
	c.isProbing, c.rateBeforeOverload, c.rateAfterBaseline = false, c.nodeRate, c.nodeRate
}

func (c *controller) followLatency(usedRate Rate) {
	typicalExcess, excess, isKnown := c.baseline.getExcess(c.sample)
	if excess < -staleBaselineExcess {
		c.baseline.addSample(c.sample)
	}
	lowerBound := c.limits.getInitialRate()
	if c.nodeRate <= lowerBound {
		// A cut prolongs the delay that remains at the minimum rate, so the work may add as much again.
		tolerance := max(c.baseline.getExcessOver(&c.idleBaseline), 1)
		excess, lowerBound = max(typicalExcess, excess/slowNodeTolerance)/tolerance, 0
	} else { // The tail of all requests lies between those of the median and the slowest node.
		excess = (typicalExcess + excess) / 2
	}
	if excess <= 1 {
		c.rateBeforeOverload = c.nodeRate
	}
	step := gain * min(max((1-excess)/proportionalBand, -1), 1)
	switch {
	case !isKnown || c.isBaselineSuspect():
		c.isProbing, c.previousBaseline, c.baseline = true, c.baseline, baseline{}
	case usedRate >= limitedUtilization*c.nodeRate:
		c.nodeRate *= Rate(math.Exp(step))
	case step < 0: // Flows that use little more than the minimum, as while their cluster starts, cause little of a delay.
		c.nodeRate *= Rate(math.Exp(step * float64(max(usedRate-c.limits.getMinRate(), 0)/c.nodeRate)))
	}
	c.nodeRate = max(c.nodeRate, lowerBound)
}

// isBaselineSuspect reports whether users' latency without elastic work may have changed.
func (c *controller) isBaselineSuspect() bool {
	age := time.Since(c.measuredAt)
	return age > baselineLifetime || age > slowProbeAge && c.nodeRate < c.rateAfterBaseline/slowProbeRatio ||
		c.nodeRate < max(c.rateBeforeOverload, c.limits.getMinRate())/probeRatio
}

// getUsedNodeRate returns the rate of the pressing flows per node, or per flow if there are fewer flows.
func getUsedNodeRate(demands []Demand, nodeCount int) (usedRate Rate) {
	flowCount := 0
	for _, demand := range demands {
		if isPressing(demand) && demand.UsedRate > minFlowRate/2 { // A scan for packs to repair uses less.
			usedRate, flowCount = usedRate+demand.UsedRate, flowCount+1
		}
	}
	return usedRate / Rate(max(min(flowCount, nodeCount), 1))
}
