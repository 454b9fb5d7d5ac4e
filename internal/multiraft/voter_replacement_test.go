package multiraft

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestReplacingLostVotersNeverMakesQuorumDependOnTheirSite(t *testing.T) {
	inB := func(index int) topology.NodeID { return topology.NewNodeID(topology.ClusterB, index) }
	others := []topology.NodeID{topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterA, 1), topology.NewNodeID(topology.Witness, 0)}
	current := newMembership(append(slices.Clone(others), inB(0), inB(1)))
	desired := newMembership(append(slices.Clone(others), inB(2), inB(3))).voters
	isCaughtUp := func(node topology.NodeID) bool { return slices.Contains(desired, node) }
	for !slices.Equal(current.voters, desired) {
		change, found := planMembershipChange(current, desired, others[0], isCaughtUp)
		if !found {
			t.Fatalf("no change leads from %+v to the voters %v", current, desired)
		}
		if current = current.applyChange(change); getQuorumSize(len(current.voters)) != len(others) {
			t.Fatalf("the voters %v have a quorum of %d, expected %d", current.voters, getQuorumSize(len(current.voters)), len(others))
		}
	}
}
