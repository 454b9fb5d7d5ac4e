package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// lateRing is a primary whose round trips have a median of 1.5 ms.
type lateRing struct {
	*latencyRing
	lateNodes lateNodeDetector
	// markedIndexes holds every node that has been late.
	markedIndexes map[int]bool
}

func newLateRing(nodeCount int) *lateRing {
	r := &lateRing{latencyRing: newLatencyRing(nodeCount), lateNodes: lateNodeDetector{}, markedIndexes: map[int]bool{}}
	r.view.configuration.Epoch, r.factors = 1, slices.Repeat([]float64{0.5}, nodeCount)
	return r
}

// runFor returns the indexes of the nodes that are late after duration.
func (r *lateRing) runFor(duration time.Duration) (indexes []int) {
	for elapsed := time.Duration(0); elapsed < duration; elapsed += planInterval {
		if elapsed%time.Second == 0 {
			r.drawReports()
		}
		r.health.LateNodes, indexes = r.lateNodes.evaluateRound(&r.view, topology.ClusterA, r.health.SlowNodes), nil
		for _, node := range r.health.LateNodes {
			indexes, r.markedIndexes[node.GetIndex()] = append(indexes, node.GetIndex()), true
		}
	}
	return indexes
}

func TestTwoOfFiveNodesAreLateUntilTheyRecover(t *testing.T) {
	ring := newLateRing(5)
	ring.delays[1], ring.delays[3] = 6*time.Millisecond, 4*time.Millisecond
	if late := ring.runFor(3 * time.Second); !slices.Equal(late, []int{1, 3}) {
		t.Fatalf("nodes %v are late after 3 s, expected 1 and 3", late)
	}
	ring.delays[1] = 0
	if late := ring.runFor(55 * time.Second); !slices.Equal(late, []int{1, 3}) {
		t.Errorf("nodes %v are late 55 s after the recovery of node 1, expected 1 and 3", late)
	}
	if late := ring.runFor(10 * time.Second); !slices.Equal(late, []int{3}) {
		t.Errorf("nodes %v are late 65 s after the recovery of node 1, expected 3", late)
	}
}

func TestLateNodeLeadsAgainUnderHeavyTraffic(t *testing.T) {
	ring := newLateRing(5)
	ring.delays[1] = 6 * time.Millisecond
	for _, step := range []struct {
		load     float64
		expected []int
	}{{1, []int{1}}, {3, []int{1}}, {5, nil}} {
		ring.loads = slices.Repeat([]float64{step.load}, len(ring.loads))
		if late := ring.runFor(5 * time.Second); !slices.Equal(late, step.expected) {
			t.Errorf("nodes %v are late at %v times 40 MB/s, expected %v", late, step.load, step.expected)
		}
	}
}

func TestNodeWithLongSyncsIsLate(t *testing.T) {
	ring := newLateRing(5)
	ring.syncs = map[int]time.Duration{0: 2 * time.Millisecond, 1: 4 * time.Millisecond, 2: 2 * time.Millisecond, 3: 9 * time.Millisecond, 4: 2 * time.Millisecond}
	if late := ring.runFor(10 * time.Second); !slices.Equal(late, []int{3}) {
		t.Errorf("nodes %v are late, expected 3", late)
	}
}

// Three of the four peers of node 8 are late. Later it shares no leader's heartbeats with the fourth.
func TestNeighborsOfLateNodesAreNotLate(t *testing.T) {
	ring := newLateRing(20)
	ring.delays[6], ring.delays[7], ring.delays[9] = 6*time.Millisecond, 6*time.Millisecond, 6*time.Millisecond
	ring.runFor(10 * time.Second)
	for range time.Minute / planInterval {
		ring.drawReports()
		delete(ring.view.reports[getRingNode(8)].Latencies.RoundTrips, getRingNode(10))
		ring.health.LateNodes = ring.lateNodes.evaluateRound(&ring.view, topology.ClusterA, nil)
	}
	if late := slices.Sorted(slices.Values(ring.runFor(planInterval))); !slices.Equal(late, []int{6, 7, 9}) {
		t.Errorf("nodes %v are late, expected 6, 7 and 9", late)
	}
}

func TestLateNodesAndSlowNodesShareOneLimit(t *testing.T) {
	ring := newLateRing(5)
	ring.delays[1], ring.delays[3] = 6*time.Millisecond, 3*time.Millisecond
	ring.health.SlowNodes = []control.SlowNode{{Node: getRingNode(0), Symptom: control.SymptomSync}}
	if late := ring.runFor(10 * time.Second); !slices.Equal(late, []int{1}) {
		t.Errorf("nodes %v are late beside a slow node, expected only the latest, 1", late)
	}
}

func TestNoNodeIsLateUnlessMovingItsLeadershipsPays(t *testing.T) {
	for name, prepareSecond := range map[string]func(ring *lateRing, second int){
		"healthy": func(*lateRing, int) {},
		"a stall every 5 s": func(ring *lateRing, second int) {
			ring.delays[1] = []time.Duration{time.Second, 0}[min(second%5, 1)]
		},
		"a hot shard": func(ring *lateRing, _ int) { ring.delays[1], ring.loads[1] = 6*time.Millisecond, 2 },
		"no users": func(ring *lateRing, _ int) {
			ring.delays[1], ring.loads = 6*time.Millisecond, make([]float64, len(ring.loads))
		},
		"large bodies": func(ring *lateRing, _ int) {
			ring.delays[1], ring.loads = 6*time.Millisecond, slices.Repeat([]float64{3}, len(ring.loads))
		},
		"a standby": func(ring *lateRing, _ int) { ring.delays[1], ring.view.configuration.Epoch = 6*time.Millisecond, 2 },
		"an overloaded cluster": func(ring *lateRing, _ int) {
			ring.delays[1], ring.factors = 100*time.Millisecond, slices.Repeat([]float64{6}, len(ring.factors))
		},
	} {
		for _, nodeCount := range []int{3, 5, 20} {
			ring := newLateRing(nodeCount)
			for second := range 300 {
				prepareSecond(ring, second)
				ring.runFor(time.Second)
			}
			if len(ring.markedIndexes) > 0 {
				t.Errorf("%s, %d nodes: nodes %v were late, expected none", name, nodeCount, ring.markedIndexes)
			}
		}
	}
}
