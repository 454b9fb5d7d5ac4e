package multiraft

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

// Raft takes two entries with the same term and index for the same entry. Replicas that start on old disks would repeat
// the terms of the history that those disks lack, and a replica with that history would then follow them undetected.
// So a voter that is confirmed without a leader skips to a start term, which it derives from its wall clock.
// Any rise of a term is safe in Raft: a wrong clock can only make the terms of two histories coincide.

const (
	// termOriginSeconds is the Unix time of clock term zero, in July 1998.
	termOriginSeconds = 900_000_000
	// maxClockTerm is reached in the year 2100. It leaves 2^30 terms below the bits of the incarnation, whatever the clock reads.
	maxClockTerm = 3 << 30
	// maxClockLagSeconds is how far a correct clock can be behind a stored term. Such a lag causes no random
	// rise, because a later history would get lower terms than this one until its clock had passed that rise.
	maxClockLagSeconds = 300
	// maxRandomTermRise bounds the rise that replaces a clock which lags further.
	maxRandomTermRise = 1024
)

// chooseStartTerm returns a term of at least storedTerm, in the same incarnation.
func chooseStartTerm(storedTerm uint64, now time.Time) uint64 {
	seconds := min(max(now.Unix()-termOriginSeconds, 0), maxClockTerm)
	clockTerm := getInitialTerm(getIncarnation(storedTerm)) + uint64(seconds)
	if clockTerm+maxClockLagSeconds >= storedTerm {
		return max(clockTerm, storedTerm)
	}
	return storedTerm + 1 + rand.Uint64N(maxRandomTermRise)
}

// getConfirmedTerm returns the term that the replica adopts at its confirmation.
func (r *replica) getConfirmedTerm(summary replySummary) uint64 {
	if !summary.membership.isVoter(r.self) || r.hasRunningLeader(summary) {
		return summary.term
	}
	// The peers' terms are no input, because they may be start terms already, and the rises would add up.
	storedTerm := max(r.hardState.Term, summary.last.Term)
	return max(summary.term, chooseStartTerm(storedTerm, r.group.host.options.Now()))
}

// hasRunningLeader reports whether the replies show a leader, which a start term would depose. A control
// replica can have enough replies before that of its leader arrives, so the reports of the followers count too.
func (r *replica) hasRunningLeader(summary replySummary) bool {
	if summary.hasLeader || summary.isComplete {
		return summary.hasLeader
	}
	followsLeader := func(peer topology.NodeID) bool { return r.confirmation.replies[peer].isAbsenceRecent }
	return summary.membership.intersectsQuorums(r.self, r.hasReplied) && slices.ContainsFunc(summary.membership.voters, followsLeader)
}

// isCampaignOutdated reports whether message rejects this replica's campaign from a later term, such as a peer's start term.
func (r *replica) isCampaignOutdated(message *raftpb.Message) bool {
	if message.Type != raftpb.MsgPreVoteResp || !message.Reject {
		return false
	}
	status := r.node.BasicStatus()
	isCampaigning := status.RaftState == raft.StatePreCandidate || status.RaftState == raft.StateCandidate
	return isCampaigning && message.Term > status.Term
}
