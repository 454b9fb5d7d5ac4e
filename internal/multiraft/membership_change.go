package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

// convergeMembership proposes the next step toward the desired voters.
func (r *replica) convergeMembership() {
	const retryTicks = 3
	if r.loop.tick < r.leader.nextChangeTick {
		return
	}
	change, found := planMembershipChange(r.applied.membership, VoterSet{r.desiredVoters, r.desiresWeightedWitness}, r.self, r.isCaughtUp)
	if !found {
		r.recordMembershipCommit()
		return
	}
	r.leader.nextChangeTick = r.loop.tick + retryTicks
	// While an earlier change is unapplied, Raft appends an empty entry instead.
	if r.node.ProposeConfChange(change) == nil {
		r.leader.lastIndex++
		r.leader.lastChangeIndex = r.leader.lastIndex
	}
}

// recordMembershipCommit proposes an empty entry, with which a quorum stores the commit of the last membership change.
func (r *replica) recordMembershipCommit() {
	if r.leader.hasUnrecordedChange && r.proposeEmptyEntry() {
		r.leader.lastChangeIndex, r.leader.hasUnrecordedChange = r.leader.lastIndex, false
	}
}

// proposeEmptyEntry reports whether Raft accepted the entry.
func (r *replica) proposeEmptyEntry() bool {
	if r.leader.lastIndex == 0 || r.node.Propose(nil) != nil {
		return false
	}
	r.leader.lastIndex++
	return true
}

// isLeaving reports whether this replica is no longer needed as a voter.
func (r *replica) isLeaving() bool { return !slices.Contains(r.desiredVoters, r.self) }

// planMembershipChange returns one change from current toward desired. A node joins as a learner, and once
// it has caught up it replaces a voter through a joint configuration. Two single changes would pass through
// four or six control voters, and either number lets the loss of one site take the quorum with it.
func planMembershipChange(current membership, target VoterSet, leader topology.NodeID,
	isCaughtUp func(topology.NodeID) bool,
) (raftpb.ConfChangeV2, bool) {
	desired := target.Nodes
	if current.isJoint() {
		// The empty change leaves the joint configuration. The outgoing voter must not commit it: the others
		// would need its vote until they learn of the commit, and it would no longer be there to tell them.
		return raftpb.ConfChangeV2{}, !current.isOutgoing(leader)
	}
	for _, node := range current.learners {
		if !slices.Contains(desired, node) {
			return newSingleChange(raftpb.ConfChangeRemoveNode, node), true
		}
	}
	if current.isWitnessWeighted || target.IsWitnessWeighted {
		return planWeightedChange(current, target, isCaughtUp)
	}
	if len(current.voters) > len(desired) {
		if outgoing, found := findRemovableVoter(current.voters, desired, leader, isCaughtUp); found {
			return newSingleChange(raftpb.ConfChangeRemoveNode, outgoing), true
		}
	}
	for _, node := range desired {
		switch {
		case current.isVoter(node):
		case !slices.Contains(current.learners, node):
			return newSingleChange(raftpb.ConfChangeAddLearnerNode, node), true
		case !isCaughtUp(node):
		case len(current.voters) < len(desired):
			return newSingleChange(raftpb.ConfChangeAddNode, node), true
		default:
			if outgoing, found := findRemovableVoter(insertNode(current.voters, node), desired, leader, isCaughtUp); found {
				return newJointChange(VoterSet{Nodes: []topology.NodeID{outgoing}}, VoterSet{Nodes: []topology.NodeID{node}}), true
			}
		}
	}
	return raftpb.ConfChangeV2{}, false
}

// planWeightedChange adds the new nodes of target as learners, and then enters one joint configuration with all of target.
// That tolerates every loss that both voter sets tolerate, whereas no fixed order of smaller steps does.
func planWeightedChange(current membership, target VoterSet, isCaughtUp func(topology.NodeID) bool) (raftpb.ConfChangeV2, bool) {
	incoming := subtractNodes(target.Nodes, current.voters)
	if missing := subtractNodes(incoming, current.learners); len(missing) > 0 {
		return newSingleChange(raftpb.ConfChangeAddLearnerNode, missing[0]), true
	}
	_, voters := current.getVoterSets()
	isReady := countNodes(incoming, isCaughtUp) == len(incoming) && target.HasQuorum(isCaughtUp)
	if !isReady || voters.Equal(target) {
		return raftpb.ConfChangeV2{}, false
	}
	return newJointChange(voters, target), true
}

func newSingleChange(changeType raftpb.ConfChangeType, node topology.NodeID) raftpb.ConfChangeV2 {
	return raftpb.ConfChangeV2{Changes: []raftpb.ConfChangeSingle{{Type: changeType, NodeID: uint64(node)}}}
}

// newJointChange replaces the votes of before by those of after. It asks for an explicit transition,
// because an automatic one would append an entry that leadership.lastIndex does not count.
func newJointChange(before, after VoterSet) raftpb.ConfChangeV2 {
	change := raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit}
	addChanges := func(changeType raftpb.ConfChangeType, raftIDs, unchanged []uint64) {
		for _, raftID := range raftIDs {
			if !slices.Contains(unchanged, raftID) {
				change.Changes = append(change.Changes, raftpb.ConfChangeSingle{Type: changeType, NodeID: raftID})
			}
		}
	}
	addChanges(raftpb.ConfChangeAddNode, after.listRaftIDs(), before.listRaftIDs())
	addChanges(raftpb.ConfChangeRemoveNode, before.listRaftIDs(), after.listRaftIDs())
	return change
}

// findRemovableVoter returns an undesired voter of a site that has too many, provided that a quorum of the rest
// has caught up. It prefers a voter that has not caught up, and never returns the leader, which hands over first.
func findRemovableVoter(voters, desired []topology.NodeID, leader topology.NodeID,
	isCaughtUp func(topology.NodeID) bool,
) (topology.NodeID, bool) {
	var removable topology.NodeID
	for _, node := range voters {
		isAtSite := func(other topology.NodeID) bool { return other.GetSite() == node.GetSite() }
		isSurplus := !slices.Contains(desired, node) && countNodes(voters, isAtSite) > countNodes(desired, isAtSite)
		if isSurplus && node != leader && (removable == 0 || !isCaughtUp(node)) {
			removable = node
		}
	}
	return removable, removable != 0 && newMembership(removeNode(voters, removable)).hasQuorum(isCaughtUp)
}
