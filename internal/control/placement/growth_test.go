package placement

import (
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestFourfoldGrowthSpreadsReplicasOverAllNodes(t *testing.T) {
	for _, test := range []struct{ nodeCount, domainCount int }{{3, 3}, {10, 5}, {40, 5}, {40, 160}} {
		nodes := newNodes(topology.ClusterA, 4*test.nodeCount, test.domainCount)
		shards, err := PlaceShards(nodes[:test.nodeCount], 2*test.nodeCount)
		if err != nil {
			t.Fatal(err)
		}
		for move, found := PlanBalance(shards, nodes); found; move, found = PlanBalance(shards, nodes) {
			shards[move.Shard] = move.Replicas
		}
		checkDistinctDomains(t, shards, nodes)
		l := newLayout(shards, nodes)
		for _, node := range nodes {
			if replicaCount, leaderCount := l.replicas[node.ID], l.leaders[node.ID]; replicaCount < 1 || replicaCount > 2 || leaderCount > 1 {
				t.Errorf("%+v: node %s has %d replicas and leads %d, expected 1 or 2 and at most 1", test, node.ID, replicaCount, leaderCount)
			}
		}
	}
}
