package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// leaseHolder is a node of the primary that has no control vote.
var leaseHolder = topology.NewNodeID(a, testNodeCount-1)

// preventElections cuts the voters from each other. The other nodes still reach all of them.
func (d *deployment) preventElections() {
	for _, from := range d.initial.Voters {
		for _, to := range d.initial.Voters {
			if from != to {
				d.network.Cut(from, to)
			}
		}
	}
}

// restartNode returns the new instance of a node, which holds no lease yet.
func (d *deployment) restartNode(id topology.NodeID) *testNode {
	d.stopNodes(id)
	d.startNodes(id)
	return d.getNode(id.GetSite(), id.GetIndex())
}

func TestWritesWaitForASlowControlElection(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(_ *testing.T, d *deployment) {
		d.preventElections()
		d.restartNode(leaseHolder)
		stopWrites := d.watchWrites(a, testNodeCount-2, testNodeCount-1)
		time.Sleep(5 * time.Second)
		d.network.Heal()
		time.Sleep(5 * time.Second)
		stopWrites()
	})
}

func TestRestartedLeaderWaitsThroughTheLossOfItsSuccessor(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(_ *testing.T, d *deployment) {
		first := topology.NewNodeID(a, 0)
		d.restartNode(first)
		stopWrites := d.watchWrites(a, 0)
		// The successor stops before the restarted node has found it.
		var successor topology.NodeID
		for successor == 0 {
			time.Sleep(time.Millisecond)
			successor = d.findControlLeader()
		}
		if successor != first {
			d.stopNodes(successor)
		}
		time.Sleep(10 * time.Second)
		stopWrites()
	})
}

func TestWritesAreRefusedWhenNoControlLeaderIsElected(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		d.preventElections()
		node, start := d.restartNode(leaseHolder), time.Now()
		expectRefusal(t, node)
		expectWithin(t, "the first refusal", time.Since(start), 10*time.Second)

		time.Sleep(5 * time.Second)
		start = time.Now()
		expectRefusal(t, node)
		expectWithin(t, "a later refusal", time.Since(start), 0)
	})
}

func TestIsolatedNodeDoesNotWaitForAnElection(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		d.cutSites(a, b, witness)
		node, start := d.restartNode(leaseHolder), time.Now()
		expectRefusal(t, node)
		expectWithin(t, "the refusal", time.Since(start), 2*time.Second)
	})
}

func TestShardsWaitForTheirWatermarksUnlessNoControlLeaderCanBeExpected(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault      func(*deployment)
		minWait, maxWait time.Duration
	}{
		"during an election": {(*deployment).preventElections, 8 * time.Second, 12 * time.Second},
		"isolated":           {func(d *deployment) { d.cutSites(a, b, witness) }, 0, 4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
				nodes := listNodes(a, testNodeCount)
				d.stopNodes(nodes...)
				test.injectFault(d)
				d.startNodes(nodes...)
				leadsShard := func(id topology.NodeID) bool {
					return len(localReplicas{Host: d.running[id].host}.ListLedShards(time.Now())) > 0
				}
				start := time.Now()
				for !slices.ContainsFunc(nodes, leadsShard) && time.Since(start) <= test.maxWait {
					time.Sleep(10 * time.Millisecond)
				}
				if elapsed := time.Since(start); elapsed < test.minWait || elapsed > test.maxWait {
					t.Errorf("cluster a led no shard for %v, expected %v to %v", elapsed, test.minWait, test.maxWait)
				}
			})
		})
	}
}
