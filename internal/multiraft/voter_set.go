package multiraft

import (
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// WitnessWeight is the number of votes of a weighted witness. Beside three voters in each cluster, it
// is the least weight with which a quorum survives the loss of one cluster and of one further node.
const WitnessWeight = 3

// VoterSet is a set of voters, of which a majority by weight is a quorum.
type VoterSet struct {
	Nodes []topology.NodeID
	// IsWitnessWeighted gives the witness WitnessWeight votes. Every other node has one.
	// Only a control group sets it, from release.VersionSettledKeys.
	IsWitnessWeighted bool
}

// GetWeight returns the number of votes that node has as a member of s.
func (s VoterSet) GetWeight(node topology.NodeID) int {
	if s.IsWitnessWeighted && node.GetSite() == topology.Witness {
		return WitnessWeight
	}
	return 1
}

// CountVotes returns the total weight of the voters that satisfy isIncluded.
func (s VoterSet) CountVotes(isIncluded func(topology.NodeID) bool) (voteCount int) {
	for _, node := range s.Nodes {
		if isIncluded(node) {
			voteCount += s.GetWeight(node)
		}
	}
	return voteCount
}

// CountAllVotes returns the total weight of the voters.
func (s VoterSet) CountAllVotes() int {
	return s.CountVotes(func(topology.NodeID) bool { return true })
}

// GetQuorumSize returns the number of votes in a majority.
func (s VoterSet) GetQuorumSize() int { return getQuorumSize(s.CountAllVotes()) }

// HasQuorum reports whether the voters that satisfy isIncluded have a majority of the votes.
func (s VoterSet) HasQuorum(isIncluded func(topology.NodeID) bool) bool {
	return s.CountVotes(isIncluded) >= s.GetQuorumSize()
}

// Equal reports whether s and other have the same nodes, in any order, and the same weights.
func (s VoterSet) Equal(other VoterSet) bool {
	return slices.Equal(s.listRaftIDs(), other.listRaftIDs())
}

// intersectsQuorums reports whether the peers of self that satisfy isIncluded contain a member of every quorum, or are all of its peers.
func (s VoterSet) intersectsQuorums(self topology.NodeID, isIncluded func(topology.NodeID) bool) bool {
	isMissingPeer := func(node topology.NodeID) bool { return node != self && !isIncluded(node) }
	isSelfOrMissing := func(node topology.NodeID) bool { return node == self || !isIncluded(node) }
	return !slices.ContainsFunc(s.Nodes, isMissingPeer) || !s.HasQuorum(isSelfOrMissing)
}

func getQuorumSize(voteCount int) int { return voteCount/2 + 1 }
