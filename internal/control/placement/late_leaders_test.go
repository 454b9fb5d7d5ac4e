package placement

import (
	"slices"
	"strconv"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestFurtherMarksMoveNoLeadershipOntoALateNode(t *testing.T) {
	var nodes []topology.Node
	for index := range 40 {
		nodes = append(nodes, topology.Node{ID: topology.NewNodeID(topology.ClusterA, index), FailureDomain: strconv.Itoa(index % 5)})
	}
	shards, err := PlaceShards(nodes, 80)
	require.NoError(t, err)
	var lateNodes []topology.NodeID
	previous := shards
	for _, index := range []int{28, 6, 29, 33, 27, 36, 9, 8, 7, 11} {
		lateNodes = append(lateNodes, nodes[index].ID)
		current := SelectLeaders(shards, lateNodes, nil)
		for shard, replicas := range current {
			if replicas[0] != previous[shard][0] && slices.Contains(lateNodes, replicas[0]) {
				t.Errorf("the mark of node %d moved shard %d from %v to the late node %v", index, shard, previous[shard][0], replicas[0])
			}
		}
		if !slices.EqualFunc(SelectLeaders(shards, lateNodes, lateNodes[:1]), current, slices.Equal) {
			t.Errorf("with the late nodes %v, the first becoming slow changed a leader", lateNodes)
		}
		previous = current
	}
}
