package multiraft

import (
	"math/bits"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// A shard commits a command only when every voter has synced it, except those that its leader has excluded, and an exclusion takes
// effect only after the control voters have received it. So a peer that is not excluded has every committed command, and only its
// reply lets a bare quorum confirm a replica. The leader enforces this by delaying acknowledgements, which Raft must tolerate anyway.

const (
	// exclusionTimeoutTicks bounds the wait for the control voters. The exclusion then takes effect without them.
	exclusionTimeoutTicks = 3
	// slowExclusionTicks is the minimum duration of the exclusion of a slow node that keeps missing slowGracePeriod, unless its shard needs it.
	slowExclusionTicks = 10
	// slowGracePeriod is how long after a quorum a node that is marked slow may acknowledge a command. The mark outlasts its cause by up to 16 minutes.
	slowGracePeriod = 10 * time.Millisecond
)

// commitGate is a leader's state for delaying acknowledgements.
type commitGate struct {
	markCount uint64
	// overdueIndex is the last entry that a quorum had acknowledged at the previous tick.
	overdueIndex uint64
	// failedLeader is the previous leader, if its silence caused this one's election.
	failedLeader topology.NodeID
	// sampledIndex is the last entry that a quorum had acknowledged at the previous call of sampleLateness.
	sampledIndex uint64
}

// voterGate is the part of a commitGate that belongs to one replica, which may be the leader.
type voterGate struct {
	acknowledgedIndex uint64
	releasedIndex     uint64 // The highest acknowledgement that Raft has seen.

	mark     voterMark // The latest that this leader has sent, or zero.
	markTick int
	// storedAt is the uptime at which the control voters acknowledged an exclusion or timed out. It is zero before.
	storedAt   time.Duration
	isExcluded bool // Commits do not wait for the voter.
	// isRejoining means that commits wait for the voter until the next tick or a missed grace period, although mark is still an exclusion.
	isRejoining bool

	// While the voter is marked slow, it must acknowledge graceIndex by the uptime graceExpiry, which is zero between grace periods.
	graceIndex  uint64
	graceExpiry time.Duration
	// missedGracePeriods has one bit for each of the last eight grace periods.
	missedGracePeriods uint8
	lastMissTick       int

	lateness latenessMeter
	// latencies holds the times from the proposal of users' entries to the voter's acknowledgement, in the current tick.
	latencies scheduler.LatencySamples
}

func (r *replica) usesVoterMarks() bool {
	return !r.group.id.IsControl() && r.group.host.options.StoreVoterMarks != nil && r.group.host.hasExtendedFormats()
}

func (r *replica) getGate(node topology.NodeID) *voterGate { return &r.leader.getFollower(node).gate }

// gateAcknowledgement reports whether message is a new acknowledgement, which releaseAcknowledgements passes to Raft instead of the caller.
func (r *replica) gateAcknowledgement(message *raftpb.Message) bool {
	from := topology.NodeID(message.From)
	if message.Type != raftpb.MsgAppResp || message.Reject || !r.isLeading() || message.Term != r.leader.term || !r.applied.membership.isMember(from) {
		return false
	}
	gate := r.getGate(from)
	previousIndex := gate.acknowledgedIndex
	gate.acknowledgedIndex = max(gate.acknowledgedIndex, message.Index)
	if !r.usesVoterMarks() || message.Index <= gate.releasedIndex { // A repeated acknowledgement can end Raft's probing.
		gate.releasedIndex = max(gate.releasedIndex, message.Index)
		return false
	}
	quorumIndex := r.getQuorumIndex()
	r.sampleLateness(quorumIndex)
	r.sampleCommitLatency(from, previousIndex, message.Index)
	r.releaseAcknowledgements()
	for _, voter := range r.applied.membership.voters {
		if !r.getGate(voter).isExcluded && r.isKnownToLag(voter) && r.lacksCommands(voter, quorumIndex) {
			r.markVoter(voter, true)
		}
	}
	return true
}

// releaseAcknowledgements passes the acknowledgements to Raft, up to the first uncommitted command that a required voter lacks.
func (r *replica) releaseAcknowledgements() {
	lastIndex := r.log.getLastIndex()
	limit := lastIndex
	for _, voter := range r.applied.membership.voters {
		if gate := r.getGate(voter); !gate.isExcluded {
			limit = min(limit, gate.acknowledgedIndex)
		}
	}
	limit = max(limit, r.node.BasicStatus().Commit)
	for limit < lastIndex && !r.mayHoldCommands(limit+1, limit+1) {
		limit++
	}
	for _, nodes := range [][]topology.NodeID{r.applied.membership.voters, r.applied.membership.learners} {
		for _, node := range nodes {
			if gate := r.getGate(node); min(gate.acknowledgedIndex, limit) > gate.releasedIndex {
				gate.releasedIndex = min(gate.acknowledgedIndex, limit)
				_ = r.node.Step(raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(node), To: uint64(r.self), Term: r.leader.term, Index: gate.releasedIndex})
			}
		}
	}
}

// getQuorumIndex returns the last entry that a quorum has acknowledged.
func (r *replica) getQuorumIndex() (quorumIndex uint64) {
	for _, voter := range r.applied.membership.voters {
		index := r.getGate(voter).acknowledgedIndex
		if r.applied.membership.hasQuorum(func(other topology.NodeID) bool { return r.getGate(other).acknowledgedIndex >= index }) {
			quorumIndex = max(quorumIndex, index)
		}
	}
	return quorumIndex
}

// lacksCommands reports whether voter has yet to acknowledge an uncommitted command through lastIndex.
func (r *replica) lacksCommands(voter topology.NodeID, lastIndex uint64) bool {
	return r.mayHoldCommands(max(r.getGate(voter).acknowledgedIndex, r.node.BasicStatus().Commit)+1, lastIndex)
}

// isKnownToLag reports whether voter is silent, or late or still slow and not needed, so that no command should wait until it is overdue.
func (r *replica) isKnownToLag(voter topology.NodeID) bool {
	isSilent := !r.isActive(voter) && (voter == r.leader.gate.failedLeader || r.loop.tick-r.leader.startTick > activeTicks)
	return isSilent || r.isStillSlow(voter) || r.isLateAndRedundant(voter)
}

// isStillSlow reports whether voter is marked slow, is not needed, and has missed two of its last eight grace periods, one of them recently.
func (r *replica) isStillSlow(voter topology.NodeID) bool {
	gate := r.getGate(voter)
	return bits.OnesCount8(gate.missedGracePeriods) > 1 && r.loop.tick-gate.lastMissTick < slowExclusionTicks && r.isRedundantAndSlow(voter)
}

// advanceGracePeriods runs in every round. It excludes a slow voter that has missed its grace period, and starts the next one.
func (r *replica) advanceGracePeriods() {
	if len(r.slowNodes) == 0 || !r.isLeading() || !r.usesVoterMarks() {
		return
	}
	now := r.group.host.getUptime()
	for _, voter := range r.applied.membership.voters {
		gate := r.getGate(voter)
		if !r.isSlow(voter) || now < gate.graceExpiry {
			continue
		}
		if gate.graceExpiry != 0 {
			gate.graceExpiry, gate.missedGracePeriods = 0, gate.missedGracePeriods<<1
			if r.mayHoldCommands(gate.acknowledgedIndex+1, gate.graceIndex) {
				gate.missedGracePeriods, gate.lastMissTick = gate.missedGracePeriods|1, r.loop.tick
			}
			if r.isRedundantAndSlow(voter) && r.lacksCommands(voter, gate.graceIndex) {
				r.markVoter(voter, true)
				// A rejoining voter's mark is still a stored exclusion, which applies again without a message.
				gate.isRejoining = false
				r.applyExclusions()
			}
		}
		if quorumIndex := r.getQuorumIndex(); r.mayHoldCommands(gate.graceIndex+1, quorumIndex) {
			gate.graceIndex, gate.graceExpiry = quorumIndex, now+slowGracePeriod
			time.AfterFunc(slowGracePeriod, r.loop.inbox.wake)
		}
	}
}

func (r *replica) isRedundantAndSlow(voter topology.NodeID) bool {
	return r.isSlow(voter) && r.isRedundant(voter)
}

// isRedundant reports whether no voter other than voter is excluded.
func (r *replica) isRedundant(voter topology.NodeID) bool {
	return !slices.ContainsFunc(r.applied.membership.voters, func(other topology.NodeID) bool {
		return other != voter && r.getGate(other).mark.isExclusion()
	})
}

// updateExclusions runs on the leader in every tick. It excludes the voters that delay a command, and includes those that have caught up.
func (r *replica) updateExclusions() {
	if !r.usesVoterMarks() {
		return
	}
	for _, voter := range r.applied.membership.voters {
		gate := r.getGate(voter)
		gate.isRejoining = false
		gate.lateness.endTick()
		switch {
		case r.applied.membership.isOutgoing(voter) || r.lacksCommands(voter, r.leader.gate.overdueIndex):
			r.markVoter(voter, true)
		case !gate.mark.isExclusion() || r.isStillLagging(voter):
		case r.hasCommittedCommands(voter):
			r.markVoter(voter, false)
		default:
			gate.isExcluded, gate.isRejoining = false, true
		}
		if gate.mark.isExclusion() && r.loop.tick-gate.markTick >= exclusionTimeoutTicks {
			r.finishExclusionWait(gate)
		}
	}
	r.leader.gate.overdueIndex = r.getQuorumIndex()
	r.applyExclusions()
	r.releaseAcknowledgements() // The voters may have changed.
}

// isStillLagging reports whether an excluded voter would delay commits if they waited for it.
func (r *replica) isStillLagging(voter topology.NodeID) bool {
	gate, requiredIndex := r.getGate(voter), r.leader.gate.overdueIndex
	if r.isKnownToLag(voter) {
		requiredIndex = r.log.getLastIndex()
	}
	return r.mayHoldCommands(gate.acknowledgedIndex+1, requiredIndex) || r.isLateAndRedundant(voter) ||
		(r.isStillSlow(voter) && r.loop.tick-gate.markTick < slowExclusionTicks)
}

// hasCommittedCommands reports whether voter has every committed command. An entry of this term follows those that earlier leaders committed.
func (r *replica) hasCommittedCommands(voter topology.NodeID) bool {
	index := r.getGate(voter).acknowledgedIndex
	return !r.mayHoldCommands(index+1, r.node.BasicStatus().Commit) && r.log.contains(EntryID{Term: r.leader.term, Index: index})
}

// resetGatesOfNonMembers forgets the acknowledgements of removed replicas, which may return empty in the same term.
func (r *replica) resetGatesOfNonMembers() {
	for node, peer := range r.leader.followers {
		if !r.applied.membership.isMember(node) {
			peer.gate.acknowledgedIndex, peer.gate.releasedIndex, peer.gate.lateness = 0, 0, latenessMeter{}
		}
	}
}

// markVoter sends an exclusion or an inclusion of voter to the control voters, unless that is its state.
func (r *replica) markVoter(voter topology.NodeID, isExclusion bool) {
	gate := r.getGate(voter)
	if gate.mark.isExclusion() == isExclusion {
		return
	}
	r.logger.Debug("marking a voter", "voter", voter, "is_exclusion", isExclusion, "acknowledged_index", gate.acknowledgedIndex)
	r.leader.gate.markCount++
	gate.mark, gate.markTick = newVoterMark(r.leader.term, r.leader.gate.markCount, isExclusion), r.loop.tick
	gate.storedAt, gate.isExcluded, gate.isRejoining = 0, false, false
	r.group.host.queueVoterMarks(VoterMarks{voter: {voterMarkBase + r.group.id: EntryID(gate.mark)}})
	wait.Notify(r.group.host.onVoterMarks)
}

// handleStoredMarks runs when a majority of the control voters have received stored.
func (r *replica) handleStoredMarks(stored VoterMarks) {
	if !r.isLeading() {
		return
	}
	for _, voter := range r.applied.membership.voters {
		if gate := r.getGate(voter); gate.mark.isExclusion() && gate.mark == stored.getMark(voter, r.group.id) {
			r.finishExclusionWait(gate)
		}
	}
}

// finishExclusionWait starts the round of heartbeats that applyExclusions needs.
func (r *replica) finishExclusionWait(gate *voterGate) {
	if gate.storedAt != 0 {
		return
	}
	gate.storedAt = r.group.host.getUptime()
	for _, voter := range removeNode(r.applied.membership.voters, r.self) {
		r.sendHeartbeat(voter, &raftpb.Message{Type: raftpb.MsgHeartbeat, Term: r.leader.term})
	}
}

// applyExclusions lets commits skip a voter once a quorum of the others has answered a heartbeat that followed the storing of its exclusion.
// One that restarted before then may have read the previous mark, and lost what it had acknowledged.
func (r *replica) applyExclusions() {
	current := r.applied.membership
	for _, voter := range current.voters {
		gate := r.getGate(voter)
		hasAnswered := func(other topology.NodeID) bool {
			return (other != voter || current.isOutgoing(voter)) && (other == r.self || r.leader.getFollower(other).leaseExpiry >= gate.storedAt+readLeaseDuration)
		}
		if gate.storedAt != 0 && !gate.isExcluded && !gate.isRejoining && current.hasQuorum(hasAnswered) && r.isLeading() {
			gate.isExcluded = true
			r.releaseAcknowledgements()
		}
	}
}

// hasIncludedPeer reports whether a peer that replied has every committed command. An exclusion ends with its term for a
// peer that has an entry of a later one: that entry follows all earlier commits, and its leader sends its own exclusions.
func (r *replica) hasIncludedPeer(voters membership) bool {
	if !r.usesVoterMarks() {
		return true
	}
	return r.loop.storedVoterMarks != nil && slices.ContainsFunc(voters.voters, func(voter topology.NodeID) bool {
		reply, hasReplied := r.confirmation.replies[voter]
		mark := r.loop.storedVoterMarks.getMark(voter, r.group.id)
		return hasReplied && (!mark.isExclusion() || findLater(reply.last, reply.detachedLast).Term > mark.Term)
	})
}
