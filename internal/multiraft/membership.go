package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

// membership is an immutable Raft configuration. Its lists are sorted.
type membership struct {
	voters   []topology.NodeID
	learners []topology.NodeID
	// incoming and outgoing are empty except in a joint configuration, in which one VoterSet replaces another.
	// voters then lists the nodes of both sets, and a quorum is a majority of each.
	incoming, outgoing []topology.NodeID
	// These are VoterSet.IsWitnessWeighted before and after a joint configuration. Otherwise they are equal.
	wasWitnessWeighted, isWitnessWeighted bool
}

// extendedMembershipTag is no NodeID. It stands in the position of the one incoming voter that the basic encoding can hold.
const extendedMembershipTag = 1 << 32

func newMembership(voters []topology.NodeID) membership {
	return membership{voters: slices.Sorted(slices.Values(voters))}
}

// appendMembership uses the extended encoding, which needs release.VersionSettledKeys, only around a weighted witness.
func appendMembership(buffer []byte, m membership) []byte {
	buffer = appendNodes(appendNodes(buffer, m.voters), m.learners)
	switch {
	case m.wasWitnessWeighted || m.isWitnessWeighted:
		buffer = appendUvarints(buffer, extendedMembershipTag, encodeBool(m.wasWitnessWeighted), encodeBool(m.isWitnessWeighted))
		return appendNodes(appendNodes(buffer, m.incoming), m.outgoing)
	case m.isJoint():
		return appendUvarints(buffer, uint64(m.incoming[0]), uint64(m.outgoing[0]))
	default:
		return appendUvarints(buffer, 0, 0)
	}
}

func (d *decoder) readMembership() membership {
	m := membership{voters: d.readNodes(), learners: d.readNodes()}
	incoming := d.readUvarint()
	if incoming == extendedMembershipTag {
		m.wasWitnessWeighted, m.isWitnessWeighted = d.readBool(), d.readBool()
		m.incoming, m.outgoing = d.readNodes(), d.readNodes()
	} else if outgoing := d.readUvarint(); incoming != 0 {
		m.incoming, m.outgoing = []topology.NodeID{topology.NodeID(incoming)}, []topology.NodeID{topology.NodeID(outgoing)}
	}
	return m
}

func (m membership) isVoter(node topology.NodeID) bool { return slices.Contains(m.voters, node) }

func (m membership) isMember(node topology.NodeID) bool {
	return m.isVoter(node) || slices.Contains(m.learners, node)
}

func (m membership) isOutgoing(node topology.NodeID) bool { return slices.Contains(m.outgoing, node) }

func (m membership) isJoint() bool {
	return len(m.incoming) > 0 || len(m.outgoing) > 0 || m.wasWitnessWeighted != m.isWitnessWeighted
}

// getVoterSets returns the voters before and after a joint configuration. Otherwise both sets are the voters.
func (m membership) getVoterSets() (before, after VoterSet) {
	return VoterSet{subtractNodes(m.voters, m.incoming), m.wasWitnessWeighted}, VoterSet{subtractNodes(m.voters, m.outgoing), m.isWitnessWeighted}
}

// hasQuorum reports whether the voters that satisfy isIncluded form a quorum.
func (m membership) hasQuorum(isIncluded func(topology.NodeID) bool) bool {
	before, after := m.getVoterSets()
	return before.HasQuorum(isIncluded) && after.HasQuorum(isIncluded)
}

// intersectsQuorums reports whether the peers of self that satisfy isIncluded
// contain a member of every majority of both voter sets, or are all of its peers.
func (m membership) intersectsQuorums(self topology.NodeID, isIncluded func(topology.NodeID) bool) bool {
	before, after := m.getVoterSets()
	return before.intersectsQuorums(self, isIncluded) && after.intersectsQuorums(self, isIncluded)
}

// applyChange returns the membership that Raft derives from a change of planMembershipChange.
func (m membership) applyChange(change raftpb.ConfChangeV2) membership {
	_, before := m.getVoterSets()
	raftIDs, learners := before.listRaftIDs(), m.learners
	for _, single := range change.Changes {
		raftIDs = slices.DeleteFunc(raftIDs, func(raftID uint64) bool { return raftID == single.NodeID })
		if !isAlias(single.NodeID) {
			learners = removeNode(learners, topology.NodeID(single.NodeID))
		}
		switch single.Type {
		case raftpb.ConfChangeAddNode:
			raftIDs = append(raftIDs, single.NodeID)
		case raftpb.ConfChangeAddLearnerNode:
			learners = insertNode(learners, topology.NodeID(single.NodeID))
		default:
		}
	}
	after := newVoterSet(raftIDs)
	if _, isJoint := change.EnterJoint(); !isJoint {
		before = after
	}
	next := membership{learners: learners, wasWitnessWeighted: before.IsWitnessWeighted, isWitnessWeighted: after.IsWitnessWeighted}
	next.incoming, next.outgoing = subtractNodes(after.Nodes, before.Nodes), subtractNodes(before.Nodes, after.Nodes)
	next.voters = slices.Sorted(slices.Values(slices.Concat(after.Nodes, next.outgoing)))
	return next
}

func (m membership) toConfState() raftpb.ConfState {
	before, after := m.getVoterSets()
	state := raftpb.ConfState{Voters: after.listRaftIDs(), Learners: VoterSet{Nodes: m.learners}.listRaftIDs()}
	if m.isJoint() {
		state.VotersOutgoing = before.listRaftIDs()
	}
	return state
}

// subtractNodes returns the members of nodes that are not in removed, or nil if there are none.
func subtractNodes(nodes, removed []topology.NodeID) []topology.NodeID {
	if len(removed) == 0 {
		return nodes
	}
	var remaining []topology.NodeID
	for _, node := range nodes {
		if !slices.Contains(removed, node) {
			remaining = append(remaining, node)
		}
	}
	return remaining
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
