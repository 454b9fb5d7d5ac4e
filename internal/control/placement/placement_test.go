package placement

import (
	"maps"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/topology"
)

func newNodes(site topology.Site, nodeCount, domainCount int) []topology.Node {
	nodes := make([]topology.Node, nodeCount)
	for index := range nodes {
		nodes[index] = topology.Node{ID: topology.NewNodeID(site, index), FailureDomain: strconv.Itoa(index % domainCount)}
	}
	return nodes
}

func checkDistinctDomains(t rapid.TB, shards [][]topology.NodeID, nodes []topology.Node) {
	t.Helper()
	domains := newLayout(shards, nodes).domains
	for shard, replicas := range shards {
		seen := map[string]bool{}
		for _, replica := range replicas {
			seen[domains[replica]] = true
		}
		if len(replicas) != ReplicaCount || len(seen) != ReplicaCount {
			t.Fatalf("shard %d has replicas %v in %d failure domains", shard, replicas, len(seen))
		}
	}
}

func getSpread(counts map[topology.NodeID]int, nodes []topology.Node) int {
	var values []int
	for _, node := range nodes {
		values = append(values, counts[node.ID])
	}
	return slices.Max(values) - slices.Min(values)
}

func TestPlacementIsEvenWithFewPeers(t *testing.T) {
	for _, test := range []struct{ nodeCount, domainCount, maxPeerCount, maxReplicaSpread int }{
		{3, 3, 2, 0}, {20, 20, 4, 0}, {40, 40, 4, 0}, {40, 4, 4, 0}, {21, 3, 4, 0}, {20, 3, 6, 2}, {40, 3, 6, 2},
	} {
		nodes := newNodes(topology.ClusterA, test.nodeCount, test.domainCount)
		shards, err := PlaceShards(nodes, 2*test.nodeCount)
		if err != nil {
			t.Fatal(err)
		}
		checkDistinctDomains(t, shards, nodes)
		l := newLayout(shards, nodes)
		if replicas, leaders := getSpread(l.replicas, nodes), getSpread(l.leaders, nodes); replicas > test.maxReplicaSpread || leaders > 0 {
			t.Errorf("%+v: replica counts differ by %d and leader counts by %d", test, replicas, leaders)
		}
		for _, node := range nodes {
			group := map[topology.NodeID]bool{}
			for _, replicas := range shards {
				for _, replica := range replicas {
					if slices.Contains(replicas, node.ID) {
						group[replica] = true
					}
				}
			}
			if len(group)-1 > test.maxPeerCount {
				t.Errorf("%+v: node %s shares shards with %v", test, node.ID, slices.Collect(maps.Keys(group)))
			}
		}
	}
}

func TestPlaceShardsRefusesTwoDomains(t *testing.T) {
	if _, err := PlaceShards(newNodes(topology.ClusterA, 6, 2), 4); err == nil {
		t.Fatal("PlaceShards accepted two failure domains")
	}
}

func TestMovesKeepDomainsDistinct(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(3, 12).Draw(t, "nodeCount")
		nodes := newNodes(topology.ClusterA, nodeCount+rapid.IntRange(1, 4).Draw(t, "addedCount"), rapid.IntRange(3, nodeCount).Draw(t, "domainCount"))
		shards, err := PlaceShards(nodes[:nodeCount], rapid.IntRange(1, 40).Draw(t, "shardCount"))
		if err != nil {
			t.Fatal(err)
		}
		// The first added node is in the failure domain of a node that leaves.
		leaving := nodes[slices.IndexFunc(nodes, func(node topology.Node) bool { return node.FailureDomain == nodes[nodeCount].FailureDomain })]
		staying := slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool { return node == leaving })
		for shard, replicas := range shards {
			if slices.Contains(replicas, leaving.ID) {
				move, found := PlanReplacement(shards, nodes, topology.ShardID(shard), leaving.ID, staying)
				if !found || slices.Contains(move.Replicas, leaving.ID) {
					t.Fatalf("shard %d stays on %s", shard, leaving.ID)
				}
				shards[shard] = move.Replicas
			}
		}
		for move, found := PlanBalance(shards, staying); found; move, found = PlanBalance(shards, staying) {
			shards[move.Shard] = move.Replicas
		}
		checkDistinctDomains(t, shards, nodes)
		l := newLayout(shards, nodes)
		for _, node := range staying {
			domain := slices.DeleteFunc(slices.Clone(staying), func(other topology.Node) bool { return other.FailureDomain != node.FailureDomain })
			if spread := getSpread(l.replicas, domain); spread > 1 {
				t.Fatalf("replica counts in failure domain %s differ by %d", node.FailureDomain, spread)
			}
		}
	})
}

func TestChooseVoters(t *testing.T) {
	a, b, witness := newNodes(topology.ClusterA, 6, 3), newNodes(topology.ClusterB, 6, 3), newNodes(topology.Witness, 1, 1)
	normal := listIDs([]topology.Node{a[0], a[1], b[0], b[1], witness[0]})
	withoutA := listIDs([]topology.Node{b[0], b[1], b[2], b[3], witness[0]})
	for _, test := range []struct {
		name              string
		available         []topology.Node
		current, expected []topology.NodeID
	}{
		{"initial", slices.Concat(a, b, witness), nil, normal},
		{"cluster lost", slices.Concat(b, witness), normal, withoutA},
		{"cluster returned", slices.Concat(a, b, witness), withoutA, normal},
		{"witness lost", slices.Concat(a, b), normal, listIDs([]topology.Node{a[0], a[1], b[0], b[1], b[2]})},
		{"voter lost", slices.Concat(a[1:], b, witness), normal, listIDs([]topology.Node{a[1], a[2], b[0], b[1], witness[0]})},
	} {
		if voters := ChooseVoters(test.available, test.current, topology.ClusterB); !slices.Equal(voters, test.expected) {
			t.Errorf("%s: voters are %v, expected %v", test.name, voters, test.expected)
		}
	}
}

// Each shard must keep a leader outside any run of successive nodes that are slow together.
func TestReplicasAreNotNeighbors(t *testing.T) {
	for _, test := range []struct{ nodeCount, domainCount, slowCount int }{{40, 5, 16}, {40, 40, 8}, {40, 4, 16}, {20, 20, 3}, {15, 5, 6}, {21, 3, 8}} {
		nodes := newNodes(topology.ClusterA, test.nodeCount, test.domainCount)
		shards, err := PlaceShards(nodes, 2*test.nodeCount)
		if err != nil {
			t.Fatal(err)
		}
		for start := range test.nodeCount - test.slowCount + 1 {
			slow := listIDs(nodes[start : start+test.slowCount])
			for shard, replicas := range SelectLeaders(shards, nil, slow) {
				if slices.Contains(slow, replicas[0]) {
					t.Fatalf("%+v: shard %d has the replicas %v, which are all among %v", test, shard, replicas, slow)
				}
			}
		}
	}
}
