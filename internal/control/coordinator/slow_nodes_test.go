package coordinator

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/topology"
)

// latencyRing feeds a detector with the reports of a cluster in which each node leads its two successors.
type latencyRing struct {
	view     view
	health   *control.Health
	detector slowNodeDetector
	random   *rand.Rand
	// factors scales the round trips of each node. Otherwise their median is 3 ms, and their p99 is 14 ms.
	factors        []float64
	delays         []time.Duration // Added to the round trips of each node.
	processorWaits map[int]time.Duration
	syncs          map[int]time.Duration
	loads          []float64 // Scales the traffic of each node, which is otherwise 40 MB a second.
}

func getRingNode(index int) topology.NodeID { return topology.NewNodeID(topology.ClusterA, index) }

func newLatencyRing(nodeCount int) *latencyRing {
	cluster := new(control.Cluster)
	r := &latencyRing{health: &cluster.Health, detector: slowNodeDetector{}, random: rand.New(rand.NewPCG(1, 2)), factors: slices.Repeat([]float64{1}, nodeCount)}
	r.delays, r.loads = make([]time.Duration, nodeCount), slices.Clone(r.factors)
	r.view.reports = map[topology.NodeID]controlrpc.ReceivedReport{}
	r.view.configuration = &control.Configuration{Clusters: map[topology.Site]*control.Cluster{topology.ClusterA: cluster}}
	for index := range nodeCount {
		r.view.configuration.Nodes = append(r.view.configuration.Nodes, topology.Node{ID: getRingNode(index)})
	}
	return r
}

// drawReports lasts a whole second, as the nodes' windows do.
func (r *latencyRing) drawReports() {
	for leader := range r.factors {
		roundTrips := map[topology.NodeID]time.Duration{}
		for _, follower := range []int{(leader + 1) % len(r.factors), (leader + 2) % len(r.factors)} {
			for range 10 {
				milliseconds := 3 * math.Exp(0.66*r.random.NormFloat64()) * max(r.factors[leader], r.factors[follower])
				roundTrips[getRingNode(follower)] += (time.Duration(milliseconds*float64(time.Millisecond)) + r.delays[leader] + r.delays[follower]) / 10
			}
		}
		latencies := multiraft.Latencies{RoundTrips: roundTrips, ProcessorWait: r.processorWaits[leader], Sync: r.syncs[leader], TrafficBytes: uint64(40e6 * r.loads[leader])}
		r.view.reports[getRingNode(leader)] = controlrpc.ReceivedReport{NodeReport: controlrpc.NodeReport{Latencies: latencies}}
	}
}

// runUntilChange returns the time until the list of slow nodes changes, or timeout.
func (r *latencyRing) runUntilChange(timeout time.Duration) time.Duration {
	for elapsed := time.Duration(0); elapsed < timeout; elapsed += planInterval {
		if elapsed%time.Second == 0 {
			r.drawReports()
		}
		if slowNodes := r.detector.evaluateRound(&r.view, topology.ClusterA); !slices.Equal(slowNodes, r.health.SlowNodes) {
			r.health.SlowNodes = slowNodes
			return elapsed
		}
	}
	return timeout
}

// requireDetection requires node 1 to be slow within 4 s, and to remain the only slow node.
func (r *latencyRing) requireDetection(t *testing.T, name string) {
	t.Helper()
	if elapsed := r.runUntilChange(time.Minute); elapsed > 4*time.Second {
		t.Errorf("%s, %d nodes: detection took %v", name, len(r.factors), elapsed)
	}
	r.runUntilChange(5 * time.Minute)
	if found := r.health.ListSlowNodeIDs(); !slices.Equal(found, []topology.NodeID{getRingNode(1)}) {
		t.Errorf("%s, %d nodes: %v are slow, expected a1", name, len(r.factors), found)
	}
}

func TestOnlyTheImpairedNodeIsSlow(t *testing.T) {
	for name, test := range map[string]struct {
		clusterFactor, nodeFactor float64
		delay                     time.Duration
	}{
		"30 ms of delay":              {1, 1, 30 * time.Millisecond},
		"30 ms of delay at peak load": {2.5, 2.5, 30 * time.Millisecond},
		"starved on a fast network":   {0.2, 0.2, 8 * time.Millisecond},
		"eight times the round trips": {1, 8, 0},
	} {
		for _, nodeCount := range []int{3, 4, 10, 40} {
			ring := newLatencyRing(nodeCount)
			ring.factors = slices.Repeat([]float64{test.clusterFactor}, nodeCount)
			ring.factors[1], ring.delays[1] = test.nodeFactor, test.delay
			ring.requireDetection(t, name)
		}
	}
}

func TestStarvedNodeIsSlowAlthoughItsRoundTripsAreNoOutlier(t *testing.T) {
	ring := newLatencyRing(10)
	ring.factors[1], ring.processorWaits = 3, map[int]time.Duration{1: 4 * time.Millisecond}
	if ring.runUntilChange(time.Minute); len(ring.health.SlowNodes) > 0 {
		t.Fatalf("%v are slow at a processor wait of %v", ring.health.SlowNodes, ring.processorWaits[1])
	}
	ring.processorWaits[1] = 8 * time.Millisecond
	ring.requireDetection(t, "a starved node")
}

func TestReplicasOfHotShardAreSlowOnlyAtLoadThatTheyHaveServed(t *testing.T) {
	ring := newLatencyRing(40)
	runHotShard := func(load, factor float64) {
		t.Helper()
		for node := range 3 {
			ring.loads[node], ring.factors[node] = load, factor
		}
		if ring.runUntilChange(time.Minute); len(ring.health.SlowNodes) > 0 {
			t.Fatalf("%v are slow at %v times the traffic and %v times the round trips", ring.health.SlowNodes, load, factor)
		}
	}
	runHotShard(1, 1)
	runHotShard(1.5, 20)
	runHotShard(1.5, 1)
	runHotShard(3, 20)
	runHotShard(1.5, 1)
	ring.delays[1] = 30 * time.Millisecond
	ring.requireDetection(t, "a hot node with 30 ms of delay")
}

func TestNoNodeIsSlowWithoutALastingOutlier(t *testing.T) {
	for name, getFactor := range map[string]func(node, nodeCount, second int) float64{
		"healthy":         func(int, int, int) float64 { return 1 },
		"uniformly slow":  func(int, int, int) float64 { return 50 },
		"half slow":       func(node, nodeCount, _ int) float64 { return []float64{50, 1}[2*node/nodeCount] },
		"stolen CPU time": func(node, _, _ int) float64 { return []float64{3, 1}[min(1, node)] },
		"brief stalls":    func(node, _, second int) float64 { return []float64{100, 1}[min(1, node+second%3)] },
	} {
		for _, nodeCount := range []int{3, 10, 20} {
			ring := newLatencyRing(nodeCount)
			for second := range 600 {
				for node := range nodeCount {
					ring.factors[node] = getFactor(node, nodeCount, second)
				}
				if ring.runUntilChange(time.Second); len(ring.health.SlowNodes) > 0 {
					t.Fatalf("%s, %d nodes: %v are slow after %d s", name, nodeCount, ring.health.SlowNodes, second)
				}
			}
		}
	}
}

func TestSlowNodesStayAMinority(t *testing.T) {
	ring := newLatencyRing(20)
	for index := range 5 {
		ring.factors[4*index] = math.Pow(4, float64(index+1))
		ring.runUntilChange(10 * time.Second)
	}
	if len(ring.health.SlowNodes) != 3 {
		t.Fatalf("%v are slow, expected 3 of 20 nodes", ring.health.SlowNodes)
	}
	listOthers := func() []control.SlowNode {
		ring.runUntilChange(11 * time.Second)
		return ring.detector.listOtherSlowNodes(ring.view.configuration.ListNodeIDs(topology.ClusterA), ring.health.SlowNodes)
	}
	ring.factors[0] = 100
	if others := listOthers(); len(others) != 2 {
		t.Errorf("besides %v, %v are reported, expected the other two impaired nodes", ring.health.SlowNodes, others)
	}
	ring.factors = slices.Repeat([]float64{1}, len(ring.factors))
	if others := listOthers(); len(others) > 0 {
		t.Errorf("%v are reported after their recovery", others)
	}
}

func TestWholeFailureDomainIsSlowUnlessItIsTooLarge(t *testing.T) {
	for _, test := range []struct{ nodeCount, domainCount, expectedCount int }{{15, 5, 3}, {40, 5, 8}, {9, 3, 3}, {15, 2, 0}} {
		ring := newLatencyRing(test.nodeCount)
		for index := range test.nodeCount {
			ring.view.configuration.Nodes[index].FailureDomain = strconv.Itoa(index % test.domainCount)
			if index%test.domainCount == 1 {
				ring.delays[index] = 30 * time.Millisecond
			}
		}
		ring.runUntilChange(4 * time.Second)
		isHealthy := func(node topology.NodeID) bool { return ring.delays[node.GetIndex()] == 0 }
		if found := ring.health.ListSlowNodeIDs(); len(found) != test.expectedCount || slices.ContainsFunc(found, isHealthy) {
			t.Errorf("%+v: %v are slow after 4 s", test, found)
		}
	}
}

func TestNodeWithSyncsOf15MillisecondsIsSlow(t *testing.T) {
	ring := newLatencyRing(5)
	ring.syncs = map[int]time.Duration{0: time.Millisecond, 1: 15 * time.Millisecond, 2: 2 * time.Millisecond, 3: 2 * time.Millisecond, 4: 6 * time.Millisecond}
	ring.requireDetection(t, "a slow disk")
}

func TestRecoveryTakesLongerAfterEachRecurrence(t *testing.T) {
	ring := newLatencyRing(10)
	expectRecoveryAfter := func(expected time.Duration) {
		t.Helper()
		ring.factors[1] = 10
		ring.runUntilChange(time.Minute)
		ring.factors[1] = 1
		if elapsed := ring.runUntilChange(time.Hour); elapsed < expected-time.Second || elapsed >= 2*expected-time.Second {
			t.Errorf("the recovery took %v, expected %v", elapsed, expected)
		}
	}
	expectRecoveryAfter(15 * time.Second)
	expectRecoveryAfter(30 * time.Second)
	expectRecoveryAfter(time.Minute)
	expectRecoveryAfter(2 * time.Minute)
	expectRecoveryAfter(4 * time.Minute)
	expectRecoveryAfter(8 * time.Minute)
	ring.runUntilChange(20 * time.Minute)
	expectRecoveryAfter(15 * time.Second)
}
