package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

// minVoterCount is the size below which no membership change shrinks a group.
const minVoterCount = 3

// membership is an immutable Raft configuration. Both lists are sorted.
type membership struct {
	voters   []topology.NodeID
	learners []topology.NodeID
}

func newMembership(voters []topology.NodeID) membership {
	return membership{voters: slices.Sorted(slices.Values(voters))}
}

func getQuorumSize(voterCount int) int { return voterCount/2 + 1 }

func (m membership) isVoter(node topology.NodeID) bool { return slices.Contains(m.voters, node) }

// applyChange returns the membership that Raft derives from change.
func (m membership) applyChange(change raftpb.ConfChange) membership {
	node := topology.NodeID(change.NodeID)
	rebuild := func(nodes []topology.NodeID, includesNode bool) []topology.NodeID {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(other topology.NodeID) bool { return other == node })
		if includesNode {
			nodes = append(nodes, node)
			slices.Sort(nodes)
		}
		return nodes
	}
	return membership{
		voters:   rebuild(m.voters, change.Type == raftpb.ConfChangeAddNode),
		learners: rebuild(m.learners, change.Type == raftpb.ConfChangeAddLearnerNode),
	}
}

func (m membership) toConfState() raftpb.ConfState {
	var state raftpb.ConfState
	for _, node := range m.voters {
		state.Voters = append(state.Voters, uint64(node))
	}
	for _, node := range m.learners {
		state.Learners = append(state.Learners, uint64(node))
	}
	return state
}

// convergeMembership proposes the next step toward the desired voters.
func (r *replica) convergeMembership() {
	const retryTicks = 3
	if r.loop.tick < r.leader.nextChangeTick {
		return
	}
	change, found := planMembershipChange(r.applied.membership, r.desiredVoters, r.self, r.isCaughtUp)
	if !found {
		return
	}
	r.leader.nextChangeTick = r.loop.tick + retryTicks
	// While an earlier change is unapplied, Raft appends an empty entry instead.
	if r.node.ProposeConfChange(change) == nil {
		r.leader.lastIndex++
	}
}

// isLeaving reports whether this replica is no longer needed as a voter.
func (r *replica) isLeaving() bool { return !slices.Contains(r.desiredVoters, r.self) }

// planMembershipChange returns one single-node change from current toward
// desired. A node joins as a learner and is promoted once it has caught up. A
// voter is removed only when there is one too many or its successor is ready, and
// only if a quorum of the rest has caught up. The leader never removes itself.
func planMembershipChange(current membership, desired []topology.NodeID, leader topology.NodeID,
	isCaughtUp func(topology.NodeID) bool,
) (raftpb.ConfChange, bool) {
	newChange := func(changeType raftpb.ConfChangeType, node topology.NodeID) (raftpb.ConfChange, bool) {
		return raftpb.ConfChange{Type: changeType, NodeID: uint64(node)}, true
	}
	for _, node := range current.learners {
		if !slices.Contains(desired, node) {
			return newChange(raftpb.ConfChangeRemoveNode, node)
		}
	}
	outgoing, isRemovable := findRemovableVoter(current.voters, desired, leader, isCaughtUp)
	if isRemovable && len(current.voters) > len(desired) {
		return newChange(raftpb.ConfChangeRemoveNode, outgoing)
	}
	// A sixth control voter would raise the quorum to four, with three votes in one site. So a lost
	// voter leaves before its successor is promoted. A shard never has fewer than three voters.
	removesFirst := isRemovable && !isCaughtUp(outgoing) && len(current.voters) == len(desired) && len(desired) > minVoterCount
	for _, node := range desired {
		isLearner := slices.Contains(current.learners, node)
		if isLearner && isCaughtUp(node) {
			if removesFirst {
				return newChange(raftpb.ConfChangeRemoveNode, outgoing)
			}
			return newChange(raftpb.ConfChangeAddNode, node)
		}
		if !isLearner && !current.isVoter(node) {
			return newChange(raftpb.ConfChangeAddLearnerNode, node)
		}
	}
	return raftpb.ConfChange{}, false
}

// findRemovableVoter prefers a voter that has not caught up.
func findRemovableVoter(voters, desired []topology.NodeID, leader topology.NodeID,
	isCaughtUp func(topology.NodeID) bool,
) (topology.NodeID, bool) {
	var removable topology.NodeID
	caughtUpCount := 0
	for _, node := range voters {
		if isCaughtUp(node) {
			caughtUpCount++
		}
		if node != leader && !slices.Contains(desired, node) && (removable == 0 || !isCaughtUp(node)) {
			removable = node
		}
	}
	if removable == 0 {
		return 0, false
	}
	if isCaughtUp(removable) {
		caughtUpCount--
	}
	return removable, caughtUpCount >= getQuorumSize(len(voters)-1)
}
