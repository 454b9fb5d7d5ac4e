package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// activeTicks is how long a follower counts as active after a heartbeat response.
	activeTicks = 3
	// catchUpTicks is the interval at which a leader samples its commit index. A
	// follower is caught up once it has applied the sample before last.
	catchUpTicks = 3
	// snapshotReminderTicks is the interval at which a follower is told to fetch a snapshot.
	snapshotReminderTicks = 5
	// shippingLeadershipTicks is how long a leader that ships a backlog may keep a leadership for which another node is preferred.
	shippingLeadershipTicks = 300
)

// leadership is the state that a replica keeps for one term as the leader.
type leadership struct {
	term      uint64
	startTick int
	// lastIndex is the last entry that Raft has appended in this term, which may
	// not be in the entry log yet. It is zero until the term's first entry is.
	lastIndex uint64
	followers map[topology.NodeID]*follower
	window    writeWindow
	gate      commitGate

	isReadLeaseRevoked bool
	readSequence       uint64
	readBatches        []readBatch

	commitSamples     [2]uint64 // The older first.
	nextChangeTick    int       // The earliest tick for the next membership change.
	nextTransferTick  int
	slowQuorumEndTick int
	followerShortage  segmentlog.Shortage
	lastChangeIndex   uint64 // Of the latest membership change that this leader proposed, or of the entry that recorded its commit.
	// hasUnrecordedChange is set while no entry follows the commit of a membership change. The commit index is
	// stored only with entries, so the replicas would restart in the previous membership.
	hasUnrecordedChange bool
	// wasQuorumInactive is set from a tick without an active quorum until the next tick with one.
	wasQuorumInactive bool
}

// follower is what a leader knows of a peer.
type follower struct {
	heartbeatFields                   // Of its last response.
	progress         tracker.Progress // Raft's, as of refreshProgress.
	heartbeatTick    int              // When the last heartbeat response arrived.
	wasAbsent        bool             // An earlier leader reported it absent, and it has not answered this one.
	leaseExpiry      time.Duration    // The read lease that its last response supports.
	gate             voterGate
	comparison       penaltyComparison
	health           peerHealth
	lastAppendTick   int
	lastMatch        uint64 // progress.Match as of updateGroupProgress.
	streamingEndTick int
	lag              lagTrend
	backfillCount    int    // Appends queued in the backfiller.
	backfillIndex    uint64 // The last entry of those appends.
}

func (l *leadership) getFollower(node topology.NodeID) *follower {
	known := l.followers[node]
	if known == nil {
		known = &follower{heartbeatTick: -activeTicks - 1, lastAppendTick: -1}
		l.followers[node] = known
	}
	return known
}

// updateLeadership follows a change of Raft's term, role or leader.
func (r *replica) updateLeadership() {
	status := r.node.BasicStatus()
	r.leaderID = topology.NodeID(status.Lead)
	isLeader := status.RaftState == raft.StateLeader
	if r.leader != nil && (!isLeader || r.leader.term != status.Term) {
		r.endLeadership()
	}
	if isLeader && r.leader == nil {
		r.leader = &leadership{term: status.Term, startTick: r.loop.tick, followers: map[topology.NodeID]*follower{}}
		if r.loop.tick-r.leaderContact.tick >= shardElectionTicks {
			r.leader.gate.failedLeader = r.leaderContact.node
		}
		r.group.setLeaderTerm(status.Term)
		r.group.host.counters.electionsWon.Add(1)
		r.announceLeadership()
		r.inheritAbsences()
	}
	r.publishStatus()
}

func (r *replica) endLeadership() {
	ended := r.leader
	if ended == nil {
		return
	}
	r.revokeReadLease()
	r.leader = nil
	r.announceLeadership()
	r.group.setLeaderTerm(0)
	for _, batch := range ended.readBatches {
		completeReads(batch.reads, ErrNotLeader)
	}
	for index := range r.proposed {
		r.proposed[index].tick = r.loop.tick
	}
}

func (r *replica) announceLeadership() {
	r.publishStatus()
	r.logger.Info("leadership changed", "is_leader", r.leader != nil, "term", r.group.GetStatus().Term)
	if announce := r.group.host.options.OnLeadershipChange; announce != nil {
		announce(r.group.id, r.leader != nil)
	}
}

// isLeading reports whether Raft is still in the term of r.leader. The two differ
// between a step and the Ready that reports it.
func (r *replica) isLeading() bool {
	if r.leader == nil {
		return false
	}
	status := r.node.BasicStatus()
	return status.RaftState == raft.StateLeader && status.Term == r.leader.term
}

func (r *replica) refreshProgress() {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !isAlias(id) {
			r.leader.getFollower(topology.NodeID(id)).progress = progress
		}
	})
}

func (r *replica) tickLeadership() {
	if !r.isLeading() {
		return
	}
	leader := r.leader
	r.refreshProgress()
	r.updateGroupProgress()
	age := r.loop.tick - leader.startTick
	if age%catchUpTicks == 1 {
		leader.commitSamples = [2]uint64{leader.commitSamples[1], r.hardState.Commit}
	}
	for node, peer := range leader.followers {
		// The follower drives the transfer, so the leader merely repeats the request.
		if peer.progress.State == tracker.StateSnapshot && age%snapshotReminderTicks == 0 {
			r.node.ReportSnapshot(uint64(node), raft.SnapshotFailure)
		}
	}
	leader.followerShortage = r.findFollowerShortage()
	r.publishFollowerSpace()
	r.recordAbsences()
	r.observePeers()
	r.compareLinkPenalties()
	r.reportCommitLatencies()
	r.updateExclusions()
	r.observeCommitDelay()
	leader.window.advanceTick()
	r.group.refuseExpiredProposals()
	if len(r.desiredVoters) > 0 && leader.commitSamples[0] != 0 {
		r.convergeMembership()
		r.convergeLeadership()
	}
	published := r.group.status.Load()
	laggingVoters, silentLearners := r.listUnhealthyPeers()
	hasHealthChanged := !slices.Equal(published.LaggingVoters, laggingVoters) || !slices.Equal(published.SilentLearners, silentLearners)
	if hasHealthChanged || published.followerShortage != leader.followerShortage || !slices.Equal(published.TargetVoters, r.getTargetVoters()) {
		r.publishStatus()
	}
}

// getTargetVoters returns Status.TargetVoters of a leader.
func (r *replica) getTargetVoters() []topology.NodeID {
	if applied := r.applied.entry; applied.Term != r.leader.term || applied.Index < r.leader.lastChangeIndex || r.leader.hasUnrecordedChange {
		return nil
	}
	return r.desiredVoters
}

func (r *replica) isActive(node topology.NodeID) bool {
	return node == r.self || r.loop.tick-r.leader.getFollower(node).heartbeatTick <= activeTicks
}

// isCaughtUp reports whether node could lead, or count toward a quorum, without delaying requests.
func (r *replica) isCaughtUp(node topology.NodeID) bool {
	if node == r.self {
		return true
	}
	peer, target := r.leader.getFollower(node), r.leader.commitSamples[0]
	return r.isActive(node) && peer.progress.State == tracker.StateReplicate && min(peer.progress.Match, peer.appliedIndex) >= target
}

func (r *replica) isPreferredLeader() bool {
	return len(r.desiredVoters) > 0 && r.desiredVoters[0] == r.self
}

func (r *replica) isSlow(node topology.NodeID) bool { return slices.Contains(r.slowNodes, node) }

// isWitnessCutOff reports whether this leader is the witness, and reaches no voter at the preferred leader's site.
// The nodes there may still reach the other cluster, but nothing relays their requests to the witness.
func (r *replica) isWitnessCutOff() bool {
	return r.self.GetSite() == topology.Witness && !slices.ContainsFunc(r.desiredVoters, func(node topology.NodeID) bool {
		return node.GetSite() == r.desiredVoters[0].GetSite() && r.isActive(node)
	})
}

// isQuorumSlow reports whether an entry of a shard has recently waited an election timeout for its commit.
// A successor would then be as slow as this leader, and its election would interrupt the shard.
func (r *replica) isQuorumSlow() bool { return r.loop.tick < r.leader.slowQuorumEndTick }

func (r *replica) observeCommitDelay() {
	const slowQuorumTicks = 50
	isOverdue := func(proposed proposedEntry) bool {
		return proposed.id.Term == r.leader.term && proposed.id.Index > r.hardState.Commit && r.loop.tick-proposed.tick > shardElectionTicks
	}
	if !r.group.id.IsControl() && slices.ContainsFunc(r.proposed, isOverdue) {
		r.leader.slowQuorumEndTick = r.loop.tick + slowQuorumTicks
	}
}

// listTransferTargets returns the replicas that should lead instead of this one, in order of preference.
func (r *replica) listTransferTargets() []topology.NodeID {
	const stalledTicks = 20
	isStalled := len(r.unsynced) > 0 && r.loop.tick-r.unsynced[0].tick > stalledTicks
	switch {
	case r.applied.membership.isOutgoing(r.self):
		return r.applied.membership.voters
	case (isStalled && !r.isQuorumSlow()) || r.isLeaving() || r.isHandingOff() || r.isWitnessCutOff():
		return r.rankByLinks(func(node topology.NodeID) bool { return node != r.self })
	case slices.ContainsFunc(r.desiredVoters, r.hasBetterLinks):
		return r.rankByLinks(r.hasBetterLinks)
	case r.isSlow(r.self):
		return r.rankByLinks(func(node topology.NodeID) bool { return !r.isSlow(node) && !r.hasWorseLinks(node) })
	case r.group.id.IsControl() && r.self.GetSite() != r.desiredVoters[0].GetSite():
		// Any voter of the primary keeps its renewals off the link between the sites.
		return r.rankByLinks(func(node topology.NodeID) bool {
			return node.GetSite() == r.desiredVoters[0].GetSite() && !r.isNewControlLeader() && !r.isOnProbation(node) && !r.hasWorseLinks(node) && r.canSupplyFollowers(node)
		})
	}
	requester := slices.IndexFunc(r.desiredVoters, func(node topology.NodeID) bool {
		return r.isActive(node) && r.leader.getFollower(node).requestsLeadership
	})
	preferred := r.desiredVoters[max(requester, 0):][:1]
	isOnProbation := r.isOnProbation(preferred[0]) || r.isOnLinkProbation(preferred[0])
	if !r.canSupplyFollowers(preferred[0]) || r.hasWorseLinks(preferred[0]) || (requester < 0 && (r.isNewAfterRestart() || r.isNewAndShipping() || r.isNewControlLeader() || isOnProbation)) {
		return nil
	}
	return preferred
}

// isNewAndShipping reports whether a transfer would interrupt a drain that may end soon. It would discard the packs in flight, which takes seconds to make up.
func (r *replica) isNewAndShipping() bool {
	return !r.group.id.IsControl() && r.group.host.options.Scheduler.IsShipping() && r.loop.tick-r.leader.startTick < shippingLeadershipTicks
}

// convergeLeadership transfers leadership to the first target that is caught up.
func (r *replica) convergeLeadership() {
	const retryTicks = 50
	if r.loop.tick < r.leader.nextTransferTick {
		return
	}
	for _, node := range r.listTransferTargets() {
		// Raft does not campaign with an unapplied membership change, and this leader would drop proposals until the transfer timed out.
		if node != r.self && r.leader.getFollower(node).appliedIndex < r.leader.lastChangeIndex {
			continue
		}
		if current := r.applied.membership; node != r.self && !current.isOutgoing(node) && current.isVoter(node) && r.isCaughtUp(node) {
			r.leader.nextTransferTick = r.loop.tick + retryTicks
			r.node.TransferLeader(uint64(node))
			return
		}
	}
}

// routeAppend reports whether message belongs in this round's frame.
//
// An append without entries announces a commit index or checks for a lost
// message. A shard sends one only to a follower that has had no append in this
// tick; otherwise the next entry or heartbeat does the same at no cost. The
// commit of a membership change is announced at once.
func (r *replica) routeAppend(to topology.NodeID, message *raftpb.Message) bool {
	peer := r.leader.getFollower(to)
	isChangingMembership := r.loop.tick < r.leader.nextChangeTick
	if len(message.Entries) == 0 && peer.lastAppendTick == r.loop.tick && !isChangingMembership && !r.group.id.IsControl() {
		return false
	}
	peer.lastAppendTick = r.loop.tick
	return !r.backfillIfNeeded(peer, message)
}
