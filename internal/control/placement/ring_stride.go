package placement

import (
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// minStride is the shortest stride that separates neighbors noticeably. It needs ten nodes.
const minStride = 3

// spreadRing returns ring in steps of up to a third of its length, so that the replicas of a shard are far apart in ring. Nodes
// that were created one after the other tend to share a host or a switch, and are then slow together (journal/drain-at-scale.md).
// It takes the longest stride that visits every node and separates the failure domains as well as ring does.
func spreadRing(ring []topology.Node) []topology.Node {
	for stride := len(ring) / ReplicaCount; stride >= minStride; stride-- {
		if computeGreatestCommonDivisor(stride, len(ring)) > 1 {
			continue
		}
		spread := make([]topology.Node, len(ring))
		for index := range spread {
			spread[index] = ring[index*stride%len(ring)]
		}
		if countDomainConflicts(spread) <= countDomainConflicts(ring) {
			return spread
		}
	}
	return ring
}

// countDomainConflicts returns the number of positions in ring from which ReplicaCount successive nodes span fewer failure domains.
func countDomainConflicts(ring []topology.Node) (conflictCount int) {
	closed := slices.Concat(ring, ring[:ReplicaCount-1])
	for index := range ring {
		if CountDomains(closed[index:index+ReplicaCount]) < ReplicaCount {
			conflictCount++
		}
	}
	return conflictCount
}

func computeGreatestCommonDivisor(x, y int) int {
	for y != 0 {
		x, y = y, x%y
	}
	return x
}
