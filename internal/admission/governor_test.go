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

const (
	modelMinObjectRate = 1000
	modelMinRate       = modelMinObjectRate * Rate(smallObjectCost)
	// modelToleratedRate is the rate per node that raises the latencies of a clusterModel by toleratedShare.
	modelToleratedRate Rate = 160 << 20
)

// clusterModel is a cluster whose users' latency grows with the square of the rate of its flows.
type clusterModel struct {
	governor         *Governor
	random           *rand.Rand
	nodeCount        int
	kind             RequestKind
	requestCount     int // Per node and reportInterval.
	medianLatency    time.Duration
	toleratedRate    Rate
	getSlowdown      func(node int, nodeRate Rate) float64
	stalledNodeCount int
	flows            []*modelFlow
}

type modelFlow struct {
	Demand
	maxRate Rate
	endedAt time.Time
}

func newClusterModel(t *testing.T, nodeCount int) *clusterModel {
	m := &clusterModel{
		governor: NewGovernor(), random: rand.New(rand.NewPCG(1, 2)), nodeCount: nodeCount,
		requestCount: 2000 / nodeCount, medianLatency: 12 * time.Millisecond, toleratedRate: modelToleratedRate,
	}
	m.getSlowdown = func(_ int, rate Rate) float64 { return 1 + toleratedShare*math.Pow(float64(rate/m.toleratedRate), 2) }
	go m.governor.Run(t.Context(), func() Limits { return Limits{nodeCount, 8, modelMinObjectRate} })
	time.Sleep(time.Microsecond) // No report coincides with a decision.
	return m
}

// addFlows adds one flow to each node.
func (m *clusterModel) addFlows(class Class, remainingCost Cost) []*modelFlow {
	for range m.nodeCount {
		m.flows = append(m.flows, &modelFlow{Demand: Demand{Class: class, RemainingCost: remainingCost, IsLimited: true}, maxRate: 1 << 30})
	}
	return m.flows[len(m.flows)-m.nodeCount:]
}

// getNodeRate returns the mean rate that flows use on a node.
func (m *clusterModel) getNodeRate(flows []*modelFlow) (rate Rate) {
	for _, f := range flows {
		rate += f.UsedRate / Rate(m.nodeCount)
	}
	return rate
}

// runFor returns the rate per node in each reportInterval.
func (m *clusterModel) runFor(duration time.Duration) (rates []Rate) {
	for range duration / reportInterval {
		rate := m.getNodeRate(m.flows)
		for node := range m.nodeCount {
			time.Sleep(reportInterval / time.Duration(m.nodeCount))
			m.sendReport(node, m.getSlowdown(node, rate))
		}
		rates = append(rates, m.getNodeRate(m.flows))
	}
	return rates
}

func (m *clusterModel) sendReport(node int, slowdown float64) {
	report := Report{Latencies: Latencies{}}
	if node < m.stalledNodeCount {
		slowdown *= 10
	}
	for range m.requestCount {
		report.Latencies.addCount(m.kind, findBucket(time.Duration(float64(m.medianLatency)*slowdown*math.Exp(m.random.NormFloat64()/4))), 1)
	}
	var active []*modelFlow
	for index, f := range m.flows {
		if index%m.nodeCount != node || !f.endedAt.IsZero() {
			continue
		}
		if usedCost := Cost(float64(f.UsedRate) * reportInterval.Seconds()); f.RemainingCost > usedCost {
			f.RemainingCost -= usedCost
		} else if f.RemainingCost > 0 {
			f.UsedRate, f.endedAt = 0, time.Now()
			continue
		}
		report.Demands, active = append(report.Demands, f.Demand), append(active, f)
	}
	grant := m.governor.HandleReport(topology.NewNodeID(topology.ClusterA, node), report)
	for index, f := range active {
		f.UsedRate = min(grant.Rates[index], f.maxRate)
		f.IsLimited = f.UsedRate >= limitedUtilization*grant.Rates[index]
	}
}

func checkRates(t *testing.T, rates []Rate, lowest, highest Rate) {
	t.Helper()
	if slices.Min(rates) < lowest || slices.Max(rates) > highest {
		t.Errorf("the rate per node ranged from %.3g to %.3g, expected from %.3g to %.3g", slices.Min(rates), slices.Max(rates), lowest, highest)
	}
}

func TestRateSettlesWhereTheTailReachesItsLimit(t *testing.T) {
	for _, nodeCount := range []int{5, 40} {
		for kind, class := range map[RequestKind]Class{RequestWrite: ClassDrain, RequestList: ClassDrain, RequestRead: ClassRepair} {
			for _, toleratedRate := range []Rate{modelToleratedRate / 4, modelToleratedRate} {
				t.Run(fmt.Sprint(nodeCount, kind, class, toleratedRate), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						m := newClusterModel(t, nodeCount)
						m.kind, m.toleratedRate = kind, toleratedRate
						m.runFor(3 * time.Second)
						m.addFlows(class, 0)
						m.runFor(3 * time.Second)
						checkRates(t, m.runFor(5*time.Second), 0.7*toleratedRate, 1.2*toleratedRate)
					})
				})
			}
		}
	}
}

func TestRateIsUnlimitedUntilUsersArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 5)
		requestCount, maxRate := m.requestCount, m.addFlows(ClassDrain, 0)[0].maxRate
		m.requestCount = 0
		checkRates(t, m.runFor(time.Second), 0.99*maxRate, 1.01*maxRate)
		m.requestCount = requestCount
		m.runFor(time.Second)
		checkRates(t, m.runFor(10*time.Second), 0.99*modelMinRate, 1.4*modelToleratedRate)
	})
}

func TestRateRecoversFromDelayThatItDidNotCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 5)
		m.runFor(3 * time.Second)
		m.addFlows(ClassDrain, 0)
		m.runFor(5 * time.Second)
		m.medianLatency *= 10
		m.runFor(reportInterval)
		m.medianLatency /= 10
		checkRates(t, m.runFor(2*time.Second), 0.7*modelToleratedRate, 1.2*modelToleratedRate)
		m.medianLatency *= 2
		m.runFor(5 * time.Second)
		checkRates(t, m.runFor(5*time.Second), 0.6*modelToleratedRate, 1.3*modelToleratedRate)
	})
}

func TestRateIgnoresAFewStalledNodesAndReturnsSoonAfterALongStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 40)
		m.runFor(3 * time.Second)
		m.addFlows(ClassDrain, 0)
		m.runFor(8 * time.Second)
		m.stalledNodeCount = 3
		checkRates(t, m.runFor(3*time.Second), 0.7*modelToleratedRate, 1.2*modelToleratedRate)
		m.stalledNodeCount = m.nodeCount
		m.runFor(7 * reportInterval)
		m.stalledNodeCount = 0
		m.runFor(2 * time.Second)
		checkRates(t, m.runFor(time.Second), 0.7*modelToleratedRate, 1.2*modelToleratedRate)
	})
}

func TestClassesShareTheRateInOrderOfPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 5)
		m.runFor(3 * time.Second)
		repair, drain, maintenance := m.addFlows(ClassRepair, 0), m.addFlows(ClassDrain, 0), m.addFlows(ClassMaintenance, 0)
		m.runFor(5 * time.Second)
		if r, d, other := m.getNodeRate(repair), m.getNodeRate(drain), m.getNodeRate(maintenance); r < 4*d || d < 4*other || other == 0 {
			t.Errorf("repair, drain and maintenance use %.3g, %.3g and %.3g, expected positive rates in steeply descending order", r, d, other)
		}
		for _, f := range repair {
			f.maxRate = 1 << 20
		}
		m.runFor(2 * time.Second)
		checkRates(t, []Rate{m.getNodeRate(drain)}, 0.6*modelToleratedRate, 1.2*modelToleratedRate)
	})
}

func TestUnequalBacklogsEndTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newClusterModel(t, 40)
		m.runFor(3 * time.Second)
		m.addFlows(ClassDrain, 1<<30)[0].RemainingCost += 1 << 29
		m.addFlows(ClassDrain, 1<<29)
		start := time.Now()
		m.runFor(20 * time.Second)
		var durations []time.Duration
		for _, f := range m.flows {
			durations = append(durations, f.endedAt.Sub(start))
		}
		if first, last := slices.Min(durations), slices.Max(durations); first < last*8/10 {
			t.Errorf("the first backlog ended after %v and the last after %v, expected them within a fifth of each other", first, last)
		}
	})
}
