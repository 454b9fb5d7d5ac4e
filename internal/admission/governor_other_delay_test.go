package admission

import (
	"math"
	"testing"
	"testing/synctest"
	"time"
)

func checkMeanRate(t *testing.T, rates []Rate, lowest Rate) {
	t.Helper()
	var mean Rate
	for _, rate := range rates {
		mean += rate / Rate(len(rates))
	}
	if mean < lowest {
		t.Errorf("the mean rate per node was %.3g, expected at least %.3g", mean, lowest)
	}
}

// The tail rises by 3.5 ms at any rate, as when a log's sync waits for one fragment's write, and by 5 ms at toleratedRate.
func TestRateRisesWhileTheTailBarelyDependsOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 3)
		m.medianLatency, m.toleratedRate = 1400*time.Microsecond, 400<<20
		m.runFor(5 * time.Second)
		m.addFlows(ClassDrain, 0)
		m.getSlowdown = func(_ int, rate Rate) float64 { return 2.4 + 0.6*float64(rate/m.toleratedRate) }
		checkMeanRate(t, m.runFor(9*time.Second), 0.6*m.toleratedRate)
		checkRates(t, m.runFor(9*time.Second), 0.7*m.toleratedRate, 1.2*m.toleratedRate)
	})
}

// startDrainWithOtherDelay multiplies latencies by 5 and by 10 in alternate intervals, whatever the rate.
func (m *clusterModel) startDrainWithOtherDelay() {
	m.runFor(5 * time.Second)
	m.addFlows(ClassDrain, 0)
	getDrainSlowdown, otherSlowdown := m.getSlowdown, 5.0
	m.getSlowdown = func(node int, rate Rate) float64 {
		if node == 0 {
			otherSlowdown = 15 - otherSlowdown
		}
		return otherSlowdown * getDrainSlowdown(node, rate)
	}
}

func TestRateReturnsWhenTheMinimumRateGivesNoRelief(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 20)
		m.startDrainWithOtherDelay()
		m.runFor(4 * time.Second)
		checkMeanRate(t, m.runFor(10*time.Second), 0.7*modelToleratedRate)
	})
}

func TestHarmfulDrainYieldsDuringOtherDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 20)
		m.toleratedRate = modelToleratedRate / 8
		m.startDrainWithOtherDelay()
		m.runFor(8 * time.Second)
		doublingRate := m.toleratedRate / Rate(math.Sqrt(toleratedShare))
		checkRates(t, m.runFor(30*time.Second), 0.99*modelMinRate, 1.5*doublingRate)
	})
}

// Quorums without a starved node have such a delay, which is less than twice the tolerated rise.
func TestRateReturnsSoonAfterModerateOtherDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 5)
		m.runFor(3 * time.Second)
		m.addFlows(ClassDrain, 0)
		m.medianLatency += m.medianLatency * 45 / 100
		m.runFor(5 * time.Second)
		checkRates(t, m.runFor(5*time.Second), 0.7*modelToleratedRate, 1.2*modelToleratedRate)
	})
}
