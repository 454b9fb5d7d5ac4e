package placement

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// SelectLeaders is ReplaceLeaders for lateNodes and slowNodes. It avoids lateNodes one at a time, so that a further one changes only the leaders that
// must change, and a shard without a healthy replica stays with the one that became late last. A slow node leads only among slow replicas.
func SelectLeaders(shards [][]topology.NodeID, lateNodes, slowNodes []topology.NodeID) [][]topology.NodeID {
	for index := range lateNodes {
		shards = ReplaceLeaders(shards, lateNodes[:index+1])
	}
	a := leaderAssignment{shards: ReplaceLeaders(shards, slices.Concat(lateNodes, slowNodes)), avoided: slowNodes, ledCounts: map[topology.NodeID]int{}}
	for shard, replicas := range a.shards {
		for _, node := range slices.Backward(lateNodes) {
			if a.isAvoided(replicas[0]) && !a.isAvoided(node) && slices.Contains(replicas, node) {
				a.setLeader(shard, node)
				break
			}
		}
	}
	return a.shards
}

// ReplaceLeaders returns a copy of shards in which no preferred leader is one of avoided, unless all
// replicas of its shard are. Each such shard prefers the replica that leads the fewest shards instead.
// If that replica then leads two more than another node, further leaderships move toward that node.
func ReplaceLeaders(shards [][]topology.NodeID, avoided []topology.NodeID) [][]topology.NodeID {
	a := leaderAssignment{shards: slices.Clone(shards), avoided: avoided, ledCounts: map[topology.NodeID]int{}}
	for _, replicas := range shards {
		a.ledCounts[replicas[0]]++
	}
	for shard, replicas := range shards {
		if !a.isAvoided(replicas[0]) {
			continue
		}
		if candidates := slices.DeleteFunc(slices.Clone(replicas), a.isAvoided); len(candidates) > 0 {
			leader := slices.MinFunc(candidates, func(x, y topology.NodeID) int { return cmp.Compare(a.ledCounts[x], a.ledCounts[y]) })
			a.setLeader(shard, leader)
			a.rebalanceFrom(leader)
		}
	}
	return a.shards
}

type leaderAssignment struct {
	shards    [][]topology.NodeID
	avoided   []topology.NodeID
	ledCounts map[topology.NodeID]int
}

func (a leaderAssignment) isAvoided(node topology.NodeID) bool {
	return slices.Contains(a.avoided, node)
}

func (a leaderAssignment) setLeader(shard int, leader topology.NodeID) (previous topology.NodeID) {
	replicas := slices.Clone(a.shards[shard])
	previous = replicas[0]
	replicas[0], replicas[slices.Index(replicas, leader)] = leader, previous
	a.shards[shard] = replicas
	a.ledCounts[previous]--
	a.ledCounts[leader]++
	return previous
}

// rebalanceFrom searches breadth-first for the nearest node that leads two shards fewer than source, and moves
// one leadership along each edge of the path. The nodes in between keep their counts.
func (a leaderAssignment) rebalanceFrom(source topology.NodeID) {
	incomingShards := map[topology.NodeID]int{source: -1}
	for queue := []topology.NodeID{source}; len(queue) > 0; queue = queue[1:] {
		node := queue[0]
		if a.ledCounts[node]+2 <= a.ledCounts[source] {
			for node != source {
				node = a.setLeader(incomingShards[node], node)
			}
			return
		}
		for shard, replicas := range a.shards {
			if replicas[0] != node {
				continue
			}
			for _, follower := range replicas[1:] {
				if _, isVisited := incomingShards[follower]; !isVisited && !a.isAvoided(follower) {
					incomingShards[follower], queue = shard, append(queue, follower)
				}
			}
		}
	}
}
