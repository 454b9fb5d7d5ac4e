package placement

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// Move gives a shard new replicas, preferred leader first. At most one of them
// is not a replica already.
type Move struct {
	Shard    topology.ShardID
	Replicas []topology.NodeID
}

// layout indexes a placement for planning.
type layout struct {
	shards   [][]topology.NodeID
	domains  map[topology.NodeID]string
	replicas map[topology.NodeID]int
	leaders  map[topology.NodeID]int
}

func newLayout(shards [][]topology.NodeID, nodes []topology.Node) *layout {
	l := &layout{shards: shards, domains: map[topology.NodeID]string{}, replicas: map[topology.NodeID]int{}, leaders: map[topology.NodeID]int{}}
	for _, node := range nodes {
		l.domains[node.ID] = node.FailureDomain
	}
	for _, replicas := range shards {
		l.leaders[replicas[0]]++
		for _, replica := range replicas {
			l.replicas[replica]++
		}
	}
	return l
}

// PlanReplacement moves the replica of shard on node from to the best of
// targets. nodes lists every member of the cluster. It reports false if no
// target is in a failure domain that the other replicas leave free.
func PlanReplacement(shards [][]topology.NodeID, nodes []topology.Node, shard topology.ShardID, from topology.NodeID, targets []topology.Node) (Move, bool) {
	l := newLayout(shards, nodes)
	to, found := l.findTarget(shard, from, listIDs(targets))
	return l.replace(shard, from, to), found
}

// PlanBalance returns a move that evens out the replica counts of nodes or,
// once they are even, the leader counts. Applying its moves ends after finitely
// many, because each lowers the sum of the squared counts. No replica moves to withoutSpace.
func PlanBalance(shards [][]topology.NodeID, nodes []topology.Node, withoutSpace ...topology.NodeID) (Move, bool) {
	l := newLayout(shards, nodes)
	targets := listIDs(nodes)
	withSpace := slices.DeleteFunc(listIDs(nodes), func(node topology.NodeID) bool { return slices.Contains(withoutSpace, node) })
	fewestCount := len(shards)
	for _, target := range withSpace {
		fewestCount = min(fewestCount, l.replicas[target])
	}
	var best Move
	var bestGain []int
	for index, replicas := range shards {
		shard := topology.ShardID(index)
		if slices.ContainsFunc(replicas, func(replica topology.NodeID) bool { return !slices.Contains(targets, replica) }) {
			continue
		}
		for position, from := range replicas {
			if l.replicas[from]-fewestCount < 2 {
				continue
			}
			to, found := l.findTarget(shard, from, withSpace)
			gain := []int{l.replicas[from] - l.replicas[to], 0}
			if position == 0 {
				gain[1] = l.leaders[from] - l.leaders[to] - 1
			}
			if found && gain[0] > 1 && slices.Compare(gain, bestGain) > 0 {
				best, bestGain = l.replace(shard, from, to), gain
			}
		}
	}
	if bestGain != nil {
		return best, true
	}
	return l.planLeaderChange(targets)
}

func (l *layout) planLeaderChange(targets []topology.NodeID) (Move, bool) {
	for shard, replicas := range l.shards {
		for position, follower := range replicas {
			if l.leaders[replicas[0]]-l.leaders[follower] > 1 && slices.Contains(targets, follower) {
				reordered := slices.Clone(replicas)
				reordered[0], reordered[position] = follower, replicas[0]
				return Move{Shard: topology.ShardID(shard), Replicas: reordered}, true
			}
		}
	}
	return Move{}, false
}

// findTarget returns the least loaded target that may take over the replica on from.
func (l *layout) findTarget(shard topology.ShardID, from topology.NodeID, targets []topology.NodeID) (topology.NodeID, bool) {
	eligible := slices.DeleteFunc(slices.Clone(targets), func(target topology.NodeID) bool {
		return slices.ContainsFunc(l.shards[shard], func(replica topology.NodeID) bool {
			return replica == target || (replica != from && l.domains[replica] == l.domains[target])
		})
	})
	if len(eligible) == 0 {
		return 0, false
	}
	return slices.MinFunc(eligible, func(x, y topology.NodeID) int {
		return cmp.Or(cmp.Compare(l.replicas[x], l.replicas[y]), cmp.Compare(l.leaders[x], l.leaders[y]))
	}), true
}

func (l *layout) replace(shard topology.ShardID, from, to topology.NodeID) Move {
	replicas := slices.Clone(l.shards[shard])
	replicas[slices.Index(replicas, from)] = to
	return Move{Shard: shard, Replicas: replicas}
}

func listIDs(nodes []topology.Node) []topology.NodeID {
	ids := make([]topology.NodeID, len(nodes))
	for index, node := range nodes {
		ids[index] = node.ID
	}
	return ids
}
