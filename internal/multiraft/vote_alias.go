package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

// The Raft library has no weights, so its configuration lists a weighted witness under further IDs, the aliases. An alias is a
// voter whose log, term and vote always equal those of the witness. Hence no message is sent to it, and each response of the
// witness is also its response. Aliases exist only in Raft and in its membership changes: frames and probes name nodes.

// aliasShift is the position of an alias's number in its Raft ID. The lower bits are the NodeID.
const aliasShift = 32

func getRaftID(node topology.NodeID, voteIndex int) uint64 {
	return uint64(voteIndex)<<aliasShift | uint64(node)
}

func isAlias(raftID uint64) bool { return raftID>>aliasShift != 0 }

// listRaftIDs returns one ID for each vote, sorted.
func (s VoterSet) listRaftIDs() (raftIDs []uint64) {
	for _, node := range s.Nodes {
		for voteIndex := range s.GetWeight(node) {
			raftIDs = append(raftIDs, getRaftID(node, voteIndex))
		}
	}
	slices.Sort(raftIDs)
	return raftIDs
}

// newVoterSet is the inverse of listRaftIDs.
func newVoterSet(raftIDs []uint64) (set VoterSet) {
	for _, raftID := range slices.Sorted(slices.Values(raftIDs)) {
		if isAlias(raftID) {
			set.IsWitnessWeighted = true
		} else {
			set.Nodes = append(set.Nodes, topology.NodeID(raftID))
		}
	}
	return set
}

// stepAliasResponses passes a response of the witness to Raft once more for each alias.
// Raft ignores it if its configuration lacks the alias.
func (r *replica) stepAliasResponses(message *raftpb.Message) {
	from := topology.NodeID(message.From)
	if !r.group.id.IsControl() || from.GetSite() != topology.Witness || !countsAsVote(message) {
		return
	}
	response := *message
	for voteIndex := 1; voteIndex < WitnessWeight; voteIndex++ {
		response.From = getRaftID(from, voteIndex)
		_ = r.node.Step(response)
	}
}

// countsAsVote reports whether Raft counts message toward an election, a commit, a ReadIndex or CheckQuorum.
func countsAsVote(message *raftpb.Message) bool {
	switch message.Type {
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgHeartbeatResp:
		return true
	case raftpb.MsgAppResp:
		return !message.Reject
	default:
		return false
	}
}

// handleMessageToAlias discards message, unless it is the heartbeat of a leading witness to its own alias.
// Raft addresses votes and acknowledgements to its own ID, but no heartbeat, so no other response stands in for that one.
func (r *replica) handleMessageToAlias(message *raftpb.Message) {
	if message.Type == raftpb.MsgHeartbeat && topology.NodeID(message.To) == r.self {
		_ = r.node.Step(raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: message.To, To: message.From, Term: message.Term, Context: message.Context})
	}
}
