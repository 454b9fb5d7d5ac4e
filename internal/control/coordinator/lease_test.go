package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// leaseHolder is a node of the primary that has no control vote.
var leaseHolder = topology.NewNodeID(a, testNodeCount-1)

// runWithTwoNonVoters runs test with a further node of the primary. Like leaseHolder, it has no control vote.
func runWithTwoNonVoters(t *testing.T, test func(t *testing.T, d *deployment)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		test(t, startDeployment(t, control.InitialOptions{}, topology.NewNodeID(a, testNodeCount)))
	})
}

// preventElections cuts the voters from each other. The other nodes still reach all of them.
func (d *deployment) preventElections() {
	voters := d.GetConfiguration().Voters
	for _, from := range voters {
		for _, to := range voters {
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
	runWithTwoNonVoters(t, func(_ *testing.T, d *deployment) {
		d.preventElections()
		d.restartNode(leaseHolder)
		stopWrites := d.watchWrites(a, testNodeCount-1, testNodeCount)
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
			runWithTwoNonVoters(t, func(t *testing.T, d *deployment) {
				nodes := listNodes(a, testNodeCount+1)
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
