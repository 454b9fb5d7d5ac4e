package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// tieTicks is how many ticks after the start of a campaign another one counts as concurrent.
	tieTicks = 1
	// startupTicks is how long after its confirmation a replica without a leader campaigns on every tick.
	startupTicks           = 10
	startupStaggerTicks    = 3
	restartLeadershipTicks = 150
)

// campaign is a replica's latest pre-vote round.
//
// Two replicas with equal logs that campaign at once grant each other's pre-votes, then
// split the real vote, which costs another election timeout. To prevent that, the lower
// node ID wins such a tie. The rule only drops or repeats pre-votes, so it cannot affect safety.
type campaign struct {
	tick       int
	term       uint64
	lastEntry  EntryID
	hasYielded bool
}

func (r *replica) recordCampaign(request *raftpb.Message) {
	r.campaign = campaign{tick: r.loop.tick, term: request.Term, lastEntry: EntryID{request.LogTerm, request.Index}}
}

// breakElectionTie reports whether message must be dropped: a tied pre-vote request from a
// higher node ID, or a grant for a campaign that has yielded to a lower one.
func (r *replica) breakElectionTie(from topology.NodeID, message *raftpb.Message) bool {
	c := &r.campaign
	if message.Term != c.term {
		return false
	}
	switch message.Type {
	case raftpb.MsgPreVote:
		isTied := r.loop.tick-c.tick <= tieTicks && c.lastEntry == EntryID{message.LogTerm, message.Index}
		if !isTied || r.node.BasicStatus().RaftState != raft.StatePreCandidate {
			return false
		}
		if c.hasYielded = c.hasYielded || from < r.self; c.hasYielded {
			return false
		}
		// The sender ignored the first request if it still expected its leader then.
		_ = r.node.Campaign() // Raft has no error for a campaign.
		return true
	case raftpb.MsgPreVoteResp:
		return c.hasYielded && !message.Reject
	default:
		return false
	}
}

// isSyncingVote reports whether a vote of this replica, possibly for itself, waits for its disk. The election
// timeout pauses meanwhile. Otherwise every election would expire while syncs take longer than that timeout.
func (r *replica) isSyncingVote() bool {
	isVote := func(message raftpb.Message) bool { return message.Type == raftpb.MsgVoteResp && !message.Reject }
	return r.leaderID == 0 && slices.ContainsFunc(r.unsynced, func(pending unsyncedResponses) bool { return slices.ContainsFunc(pending.messages, isVote) })
}

// leaderContact describes the latest message from a leader.
type leaderContact struct {
	node topology.NodeID
	term uint64
	tick int
}

func (r *replica) recordLeaderContact(from topology.NodeID, term uint64) {
	if term >= r.leaderContact.term {
		r.leaderContact = leaderContact{from, term, r.loop.tick}
	}
}

// campaignIfLeaderIsSilent skips the random part of a shard's election timeout, for which breakElectionTie
// substitutes. The pre-vote is repeated, because the other follower ignores it until its own timeout.
func (r *replica) campaignIfLeaderIsSilent() {
	const attemptCount = 3
	attempt := r.loop.tick - r.leaderContact.tick - shardElectionTicks
	if attempt < 0 || attempt >= attemptCount || r.group.id.IsControl() || !r.applied.membership.isVoter(r.self) {
		return
	}
	if r.node.BasicStatus().Term == r.leaderContact.term {
		_ = r.node.Campaign() // Raft has no error for a campaign.
	}
}

// campaignAtStartup saves the election timeout after a confirmation. With PreVote it cannot disturb a live leader.
func (r *replica) campaignAtStartup() {
	if r.isStartupCampaignDue() && r.applied.membership.isVoter(r.self) && r.node.BasicStatus().RaftState != raft.StateCandidate {
		_ = r.node.Campaign() // Raft has no error for a campaign.
	}
}

// isStartupCampaignDue is true for the preferred leader. That may be absent, slow or without the group's last entry,
// so the other voters of a restarted shard follow it, startupStaggerTicks after each more preferred one that could win.
func (r *replica) isStartupCampaignDue() bool {
	c, rank := &r.confirmation, slices.Index(r.desiredVoters, r.self)
	if rank <= 0 || c.isEmpty || r.group.id.IsControl() || r.summarizeReplies().hasLeader {
		return rank == 0
	}
	dueTick := c.confirmedTick
	for _, voter := range r.desiredVoters[:rank] {
		if reply, hasReplied := c.replies[voter]; hasReplied && !reply.last.isBefore(c.groupLast) {
			dueTick += startupStaggerTicks
		}
	}
	return r.loop.tick >= dueTick
}

// isNewAfterRestart reports whether this leader's term is the first after the restart of its shard, and younger than restartLeadershipTicks.
// A transfer would interrupt a drain for seconds, in favor of a node that was too slow to win.
func (r *replica) isNewAfterRestart() bool {
	isFirstLeader := r.leaderContact.node == 0 && r.leader.startTick-r.confirmation.confirmedTick <= startupTicks
	return isFirstLeader && !r.confirmation.isEmpty && !r.group.id.IsControl() && r.loop.tick-r.leader.startTick < restartLeadershipTicks
}
