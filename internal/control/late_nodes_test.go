package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestLateNodeLeadsOnlyInPlaceOfSlowNodes(t *testing.T) {
	getNode := func(index int) topology.NodeID { return topology.NewNodeID(topology.ClusterA, index) }
	cluster := &Cluster{Health: Health{SlowNodes: []SlowNode{{Node: getNode(0)}}, LateNodes: []topology.NodeID{getNode(1), getNode(2)}}}
	for shard := range 5 {
		cluster.Placement = append(cluster.Placement, []topology.NodeID{getNode(shard), getNode((shard + 1) % 5), getNode((shard + 2) % 5)})
	}
	cluster.InitialPlacement = cluster.Placement
	c := &Configuration{Clusters: map[topology.Site]*Cluster{topology.ClusterA: cluster}}
	for index := range 5 {
		for _, assignment := range c.ListAssignments(getNode(index)) {
			// Only shard 0 has no healthy replica.
			if leader := assignment.Replicas[0].GetIndex(); leader == 0 || (leader <= 2) != (assignment.ID == 0) {
				t.Errorf("shard %v prefers node %d as its leader", assignment.ID, leader)
			}
		}
	}
}
