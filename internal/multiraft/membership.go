package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

// membership is an immutable Raft configuration. Both lists are sorted.
type membership struct {
	voters   []topology.NodeID
	learners []topology.NodeID
	// incoming and outgoing are zero except in a joint configuration, in which one voter replaces another.
	// voters then lists both, and a quorum is a majority without the one and a majority without the other.
	incoming, outgoing topology.NodeID
}

func newMembership(voters []topology.NodeID) membership {
	return membership{voters: slices.Sorted(slices.Values(voters))}
}

func appendMembership(buffer []byte, m membership) []byte {
	return appendUvarints(appendNodes(appendNodes(buffer, m.voters), m.learners), uint64(m.incoming), uint64(m.outgoing))
}

func (d *decoder) readMembership() membership {
	return membership{
		voters: d.readNodes(), learners: d.readNodes(),
		incoming: topology.NodeID(d.readUvarint()), outgoing: topology.NodeID(d.readUvarint()),
	}
}

func (m membership) isVoter(node topology.NodeID) bool { return slices.Contains(m.voters, node) }

func (m membership) isMember(node topology.NodeID) bool {
	return m.isVoter(node) || slices.Contains(m.learners, node)
}

func (m membership) isJoint() bool { return m.incoming != 0 }

// getVoterSets returns the voters before and after a joint configuration. Otherwise both sets are the voters.
func (m membership) getVoterSets() (before, after []topology.NodeID) {
	return removeNode(m.voters, m.incoming), removeNode(m.voters, m.outgoing)
}

func getQuorumSize(voterCount int) int { return voterCount/2 + 1 }

// hasQuorum reports whether the voters that satisfy isIncluded form a quorum.
func (m membership) hasQuorum(isIncluded func(topology.NodeID) bool) bool {
	hasMajority := func(voters []topology.NodeID) bool {
		return countNodes(voters, isIncluded) >= getQuorumSize(len(voters))
	}
	before, after := m.getVoterSets()
	return hasMajority(before) && hasMajority(after)
}

// intersectsQuorums reports whether the peers of self that satisfy isIncluded
// contain a member of every majority of both voter sets, or are all of its peers.
func (m membership) intersectsQuorums(self topology.NodeID, isIncluded func(topology.NodeID) bool) bool {
	intersectsMajorities := func(voters []topology.NodeID) bool {
		peers := removeNode(voters, self)
		return countNodes(peers, isIncluded) >= min(len(voters)-getQuorumSize(len(voters))+1, len(peers))
	}
	before, after := m.getVoterSets()
	return intersectsMajorities(before) && intersectsMajorities(after)
}

// applyChange returns the membership that Raft derives from a change of planMembershipChange.
func (m membership) applyChange(change raftpb.ConfChangeV2) membership {
	if change.LeaveJoint() {
		return membership{voters: removeNode(m.voters, m.outgoing), learners: m.learners}
	}
	node := topology.NodeID(change.Changes[0].NodeID)
	next := membership{voters: removeNode(m.voters, node), learners: removeNode(m.learners, node)}
	switch change.Changes[0].Type {
	case raftpb.ConfChangeAddNode:
		next.voters = insertNode(next.voters, node)
	case raftpb.ConfChangeAddLearnerNode:
		next.learners = insertNode(next.learners, node)
	default:
	}
	if _, isJoint := change.EnterJoint(); isJoint {
		next.incoming, next.outgoing = node, topology.NodeID(change.Changes[1].NodeID)
	}
	return next
}

func (m membership) toConfState() raftpb.ConfState {
	toRaftIDs := func(nodes []topology.NodeID) (ids []uint64) {
		for _, node := range nodes {
			ids = append(ids, uint64(node))
		}
		return ids
	}
	before, after := m.getVoterSets()
	state := raftpb.ConfState{Voters: toRaftIDs(after), Learners: toRaftIDs(m.learners)}
	if m.isJoint() {
		state.VotersOutgoing = toRaftIDs(before)
	}
	return state
}

func insertNode(nodes []topology.NodeID, node topology.NodeID) []topology.NodeID {
	return slices.Sorted(slices.Values(append(slices.Clone(nodes), node)))
}

func removeNode(nodes []topology.NodeID, node topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(other topology.NodeID) bool { return other == node })
}

func countNodes(nodes []topology.NodeID, isIncluded func(topology.NodeID) bool) (count int) {
	for _, node := range nodes {
		if isIncluded(node) {
			count++
		}
	}
	return count
}
