package placement

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestShardsOfAvoidedNeighborsSpreadEvenly(t *testing.T) {
	const nodeCount = 40
	nodes := newNodes(topology.ClusterA, nodeCount, nodeCount)
	for _, test := range []struct{ shardsPerNode, avoidedCount, maxMoveCount int }{{2, 0, 0}, {2, 1, 2}, {2, 2, 6}, {8, 1, 20}} {
		shards, err := PlaceShards(nodes, test.shardsPerNode*nodeCount)
		if err != nil {
			t.Fatal(err)
		}
		avoided, ledCounts, moveCount := shards[0][:test.avoidedCount], map[topology.NodeID]int{}, 0
		for shard, replicas := range ReplaceLeaders(shards, avoided) {
			if replicas[0] != shards[shard][0] {
				moveCount++
			}
			if ledCounts[replicas[0]]++; ledCounts[replicas[0]] > test.shardsPerNode+1 || slices.Contains(avoided, replicas[0]) {
				t.Errorf("%+v: %v leads %d shards while %v are avoided", test, replicas[0], ledCounts[replicas[0]], avoided)
			}
			if !slices.Equal(slices.Sorted(slices.Values(replicas)), slices.Sorted(slices.Values(shards[shard]))) {
				t.Errorf("%+v: shard %d has the replicas %v, expected %v", test, shard, replicas, shards[shard])
			}
		}
		if moveCount > test.maxMoveCount {
			t.Errorf("%+v: %d leaderships have moved", test, moveCount)
		}
	}
}
