package admission

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// noisyCluster is fitted to drains on 2 x 40 virtual machines (journal/admission.md).
type noisyCluster struct {
	*clusterModel
	hostFactors []float64
	isContended []bool // By other tenants of the node's host.
	// sharedFactor is the slowdown of all nodes that no rate changes.
	sharedFactor float64
	// doublingRate doubles the latencies of a node that is not contended.
	doublingRate Rate
}

func newNoisyCluster(t *testing.T, seed uint64, doublingRate Rate) *noisyCluster {
	c := &noisyCluster{clusterModel: newClusterModel(t, 40), isContended: make([]bool, 40), doublingRate: doublingRate}
	c.random, c.requestCount, c.medianLatency = rand.New(rand.NewPCG(seed, 0)), minRequestCount, 7*time.Millisecond
	for range c.nodeCount {
		c.hostFactors = append(c.hostFactors, math.Exp(0.3*c.random.NormFloat64()))
	}
	c.getSlowdown = func(node int, rate Rate) float64 {
		slowdown := 1 + float64(rate/c.doublingRate)
		if c.isContended[node] {
			slowdown = 1.3 + 4*float64(rate/c.doublingRate)
		}
		return slowdown * c.hostFactors[node] * c.sharedFactor
	}
	return c
}

// runNoisily is runFor with about eight contended nodes, each for 5 s, and a stall of all nodes in one interval of 25.
func (c *noisyCluster) runNoisily(duration time.Duration, sharedFactor float64) (rates []Rate) {
	for range duration / reportInterval {
		for node := range c.isContended {
			if c.random.IntN(25) == 0 {
				c.isContended[node] = c.random.IntN(5) == 0
			}
		}
		if c.sharedFactor = sharedFactor; c.random.IntN(25) == 0 {
			c.sharedFactor *= 3
		}
		rates = append(rates, c.runFor(reportInterval)...)
	}
	return rates
}

func (m *clusterModel) setMaxRate(rate Rate) {
	for _, f := range m.flows {
		f.maxRate = rate
	}
}

// startDrain runs the baseline, and then the 3 s in which the senders start. They send little, and still delay users.
func (c *noisyCluster) startDrain() (start time.Time) {
	const shardCost = 1000 << 20 // An 80th of 20 million changes.
	c.runNoisily(10*time.Second, 1)
	start = time.Now()
	c.runNoisily(time.Second, 1)
	c.addFlows(ClassDrain, shardCost)
	c.addFlows(ClassDrain, shardCost)
	c.setMaxRate(12 << 20)
	c.runNoisily(2*time.Second, 1.7)
	c.setMaxRate(110 << 20)
	return start
}

func runSeeds(t *testing.T, doublingRate Rate, run func(*testing.T, *noisyCluster)) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { run(t, newNoisyCluster(t, seed, doublingRate)) })
		})
	}
}

func TestNoisyHostsDoNotSlowTheDrain(t *testing.T) {
	var durations []time.Duration
	runSeeds(t, 500<<20, func(_ *testing.T, c *noisyCluster) {
		start := c.startDrain()
		for time.Since(start) < 2*time.Minute && slices.ContainsFunc(c.flows, func(f *modelFlow) bool { return f.endedAt.IsZero() }) {
			c.runNoisily(reportInterval, 1.05) // Pulls and the reverse replication.
		}
		durations = append(durations, time.Since(start))
	})
	// With some seeds the drain does raise the median node's tail by more than is tolerated.
	if slices.Sort(durations); durations[len(durations)/2] > 20*time.Second || slices.Max(durations) > 25*time.Second {
		t.Errorf("the drains took %v, expected a median of at most 20s and none over 25s", durations)
	}
}

func TestHarmfulDrainYieldsOnNoisyHosts(t *testing.T) {
	runSeeds(t, 80<<20, func(t *testing.T, c *noisyCluster) {
		c.startDrain()
		c.runNoisily(3*time.Second, 1.05)
		checkRates(t, c.runNoisily(10*time.Second, 1.05), 0.99*modelMinRate, 0.75*c.doublingRate)
	})
}

func TestOnlyTheSlowestQuarterOfTheNodesIsCongested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 8)
		for _, test := range []struct {
			slowdowns []float64
			expected  []int
		}{
			{[]float64{1, 1, 1, 1, 1, 1, 1, 1.1}, nil},
			{[]float64{3, 1, 2, 1, 1.5, 1, 1, 1}, []int{2, 0}},
			{[]float64{1, 1, 1, 1, 1.5, 1, 1, 1}, []int{4}},
		} {
			m.getSlowdown = func(node int, _ Rate) float64 { return test.slowdowns[node] }
			m.runFor(10 * time.Second)
			found := m.governor.HandleReport(topology.NewNodeID(topology.ClusterA, 0), Report{}).CongestedNodes
			if !slices.EqualFunc(found, test.expected, func(id topology.NodeID, index int) bool { return id == topology.NewNodeID(topology.ClusterA, index) }) {
				t.Errorf("%v are congested at slowdowns of %v, expected the indexes %v", found, test.slowdowns, test.expected)
			}
		}
	})
}

func TestBaselineFollowsUsersWhileRepairOnlyScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 5)
		m.runFor(3 * time.Second)
		m.addFlows(ClassRepair, 0)
		m.setMaxRate(100 << 10)
		m.medianLatency += m.medianLatency / 5
		m.runFor(10 * time.Second)
		m.setMaxRate(1 << 30)
		m.runFor(time.Second)
		checkRates(t, m.runFor(5*time.Second), 0.7*modelToleratedRate, 1.2*modelToleratedRate)
	})
}

// Such a delay follows the loss of a node, because each quorum then needs both remaining replicas.
func TestRateRecoversFromOtherDelayThatTakesMostOfTheToleratedRise(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 5)
		m.runFor(3 * time.Second)
		m.addFlows(ClassDrain, 0)
		m.medianLatency += m.medianLatency * 22 / 100
		m.runFor(13 * time.Second)
		checkRates(t, m.runFor(5*time.Second), 0.7*modelToleratedRate, 1.2*modelToleratedRate)
	})
}
