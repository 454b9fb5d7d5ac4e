package placement

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// ReplaceLeaders returns a copy of shards in which no preferred leader is one of avoided, unless all
// replicas of its shard are. Each such shard prefers the replica that leads the fewest shards instead.
func ReplaceLeaders(shards [][]topology.NodeID, avoided []topology.NodeID) [][]topology.NodeID {
	isAvoided := func(node topology.NodeID) bool { return slices.Contains(avoided, node) }
	ledCounts := map[topology.NodeID]int{}
	for _, replicas := range shards {
		ledCounts[replicas[0]]++
	}
	shards = slices.Clone(shards)
	for shard, replicas := range shards {
		if !isAvoided(replicas[0]) {
			continue
		}
		if candidates := slices.DeleteFunc(slices.Clone(replicas), isAvoided); len(candidates) > 0 {
			leader := slices.MinFunc(candidates, func(x, y topology.NodeID) int { return cmp.Compare(ledCounts[x], ledCounts[y]) })
			ledCounts[leader]++
			shards[shard] = slices.Clone(replicas)
			shards[shard][0], shards[shard][slices.Index(replicas, leader)] = leader, replicas[0]
		}
	}
	return shards
}
