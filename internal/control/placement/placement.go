// Package placement assigns shard replicas and control votes to nodes. Its
// functions are deterministic and do no I/O.
package placement

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// ReplicaCount is the number of replicas of a shard in one cluster.
const ReplicaCount = 3

// PlaceShards returns the replicas of each shard, preferred leader first, in
// distinct failure domains.
//
// The nodes form a ring, and a shard's followers are its leader's successors.
// A node therefore exchanges Raft messages with about four peers, which gives
// large batches and few sets of three nodes whose loss destroys a shard.
func PlaceShards(nodes []topology.Node, shardCount int) ([][]topology.NodeID, error) {
	return placeOnRing(nodes, spreadRing(interleaveDomains(nodes)), shardCount)
}

// PlaceShardsOnNeighbors is PlaceShards below release.VersionRecoveryRules, whose ring follows the order of nodes.
func PlaceShardsOnNeighbors(nodes []topology.Node, shardCount int) ([][]topology.NodeID, error) {
	return placeOnRing(nodes, interleaveDomains(nodes), shardCount)
}

func placeOnRing(nodes, ring []topology.Node, shardCount int) ([][]topology.NodeID, error) {
	if err := CheckDomains(nodes); err != nil {
		return nil, err
	}
	shards := make([][]topology.NodeID, shardCount)
	for shard := range shards {
		var domains []string
		for index := shard; len(domains) < ReplicaCount; index++ {
			if node := ring[index%len(ring)]; !slices.Contains(domains, node.FailureDomain) {
				domains = append(domains, node.FailureDomain)
				shards[shard] = append(shards[shard], node.ID)
			}
		}
	}
	// Unequal failure domains leave the ring uneven where it closes.
	for {
		move, found := PlanBalance(shards, nodes)
		if !found {
			return shards, nil
		}
		shards[move.Shard] = move.Replicas
	}
}

// CheckDomains returns an error unless nodes span enough failure domains to hold a shard.
func CheckDomains(nodes []topology.Node) error {
	if domainCount := CountDomains(nodes); domainCount < ReplicaCount {
		return fmt.Errorf("%d nodes span %d failure domains, expected at least %d", len(nodes), domainCount, ReplicaCount)
	}
	return nil
}

// CountDomains returns the number of failure domains that nodes span.
func CountDomains(nodes []topology.Node) int {
	domains := map[string]bool{}
	for _, node := range nodes {
		domains[node.FailureDomain] = true
	}
	return len(domains)
}

// interleaveDomains orders nodes so that the members of each failure domain are evenly spaced.
func interleaveDomains(nodes []topology.Node) []topology.Node {
	sizes := map[string]int{}
	for _, node := range nodes {
		sizes[node.FailureDomain]++
	}
	ranks := map[string]int{}
	positions := map[topology.NodeID]float64{}
	for _, node := range nodes {
		positions[node.ID] = float64(2*ranks[node.FailureDomain]+1) / float64(sizes[node.FailureDomain])
		ranks[node.FailureDomain]++
	}
	return slices.SortedStableFunc(slices.Values(nodes), func(x, y topology.Node) int {
		return cmp.Or(cmp.Compare(positions[x.ID], positions[y.ID]), cmp.Compare(x.FailureDomain, y.FailureDomain))
	})
}
