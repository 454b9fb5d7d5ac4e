package multiraft

import (
	"context"
	"fmt"
	"log/slog"
	"reflect"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// A follower campaigns after between one and two times this many ticks without a leader.
	// A shard's first campaign after the loss of its leader has no random delay.
	shardElectionTicks   = 6
	controlElectionTicks = 10

	maxMessageBytes     = 1 << 20
	maxInflightMessages = 16
	maxApplyingBytes    = 4 << 20
)

// replica is the protocol state of one group. Only the Raft loop uses it.
type replica struct {
	group   *Group
	loop    *loop
	self    topology.NodeID
	logger  *slog.Logger
	node    *raft.RawNode
	applier *applier
	ctx     context.Context // Ends the replica's goroutines.
	cancel  context.CancelFunc

	hardState raftpb.HardState
	state     persistentState
	log       entryLog
	unsynced  []unsyncedResponses
	lastSync  uint64 // Covers every record of this replica.

	applied           appliedState
	commitIndexAtOpen uint64
	applyingIndex     uint64 // The last entry given to the applier.
	// evictableIndex is applyingIndex as of the previous tick.
	evictableIndex uint64

	// desiresWeightedWitness is Assignment.IsWitnessWeighted.
	desiresWeightedWitness bool
	awaitsAllReplicas      bool // Of Assignment.

	desiredVoters   []topology.NodeID
	slowNodes       []topology.NodeID
	leader          *leadership // Nil unless this replica is the leader.
	leaderID        topology.NodeID
	leaderlessTicks int
	// proposed holds the local proposals whose entries are not yet with the
	// applier, in log order. They outlive a leadership by a few ticks.
	proposed []proposedEntry

	campaign      campaign
	leaderContact leaderContact
	heartbeat     receivedHeartbeat
	confirmation  confirmation
	absence       receivedAbsence
	snapshot      snapshotImport
	salvage       salvage
	peerStarts    map[topology.NodeID]peerStart

	linkProbations map[topology.NodeID]linkProbation
	// unstableLinksEndTick is stableUptimeTicks after a follower of this replica, in any term, last had a lower penalty for lowerPenaltyTicks.
	unstableLinksEndTick int
}

// openReplica loads a replica's state machine. The Raft loop must then start it.
func openReplica(host *Host, id GroupID, stored *storedReplica) (*replica, error) {
	table := host.options.Store.OpenTable(uint32(id))
	applied, found, err := loadAppliedState(table)
	if err != nil {
		return nil, err
	}
	if !found {
		applied = appliedState{entry: initialEntry, membership: newMembership(stored.state.initialVoters)}
	}
	stored.reconcileWithTable(applied.entry)
	group := &Group{id: id, host: host, table: table, stateMachine: host.options.NewStateMachine(id)}
	group.elastic.initialize()
	if err := group.stateMachine.Load(table); err != nil {
		return nil, fmt.Errorf("load the state machine: %w", err)
	}
	r := &replica{
		group: group, loop: host.loop, self: host.options.Node, logger: host.options.Logger.With("group", id.String()),
		hardState: stored.hardState, state: stored.state, log: stored.log, salvage: stored.salvage,
		applied: applied, applyingIndex: applied.entry.Index, commitIndexAtOpen: stored.hardState.Commit,
		confirmation: newConfirmation(findLater(stored.log.getLast(), stored.salvage.last), stored.hardState.Term),
	}
	r.confirmation.followsGracefulStop = stored.state.hasStoppedGracefully && !stored.state.isDamaged
	r.confirmation.lastChangeIndexAtOpen = r.log.findLastMembershipChange(r.hardState.Commit)
	r.applier, r.peerStarts, r.linkProbations = newApplier(r), map[topology.NodeID]peerStart{}, map[topology.NodeID]linkProbation{}
	r.suspendVotes()
	if r.node, err = raft.NewRawNode(r.newRaftConfig()); err != nil {
		return nil, err
	}
	r.publishStatus()
	return r, nil
}

func (r *replica) newRaftConfig() *raft.Config {
	electionTicks := shardElectionTicks
	if r.group.id.IsControl() {
		electionTicks = controlElectionTicks
	}
	return &raft.Config{
		ID:                        uint64(r.self),
		Storage:                   raftStorage{r},
		Applied:                   r.applied.entry.Index,
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(r.logger),
	}
}

func (r *replica) start() {
	r.ctx, r.cancel = context.WithCancel(r.group.host.ctx)
	r.applier.isSuspended.Store(r.isReplaying() && r.loop.tick < maxReplayDelayTicks)
	r.group.workers.start(r.applier.run)
	if len(r.log.entries) == 0 {
		// The replay may have discarded entries that a snapshot replaced. The next
		// replay must not join them to the entries that follow.
		r.loop.records.writeReset(r)
	}
	r.saveState()
	r.checkBaseline()
	r.sendProbes()
}

// stop completes the callbacks that the Raft loop holds and tells the replica's goroutines to end.
func (r *replica) stop() {
	r.cancel()
	r.leaderID = 0
	r.endLeadership()
	r.abandonProposals()
	r.applier.close()
}

// saveState logs the hard state and the persistent state.
func (r *replica) saveState() {
	r.loop.records.writeState(r)
	r.lastSync = r.loop.requestSync()
}

// stepMessage passes message to Raft, whose errors only mean that it ignored the message.
func (r *replica) stepMessage(message *raftpb.Message) {
	if !r.gateAcknowledgement(message) {
		_ = r.node.Step(*message)
		r.stepAliasResponses(message)
	}
}

// raiseTerm makes the replica a follower in term, if that is above its own.
func (r *replica) raiseTerm(term uint64) {
	if term > r.node.BasicStatus().Term {
		r.stepMessage(&raftpb.Message{Type: raftpb.MsgForgetLeader, Term: term})
	}
}

func (r *replica) handleMessage(from topology.NodeID, message *raftpb.Message, heartbeat heartbeatFields) {
	message.From, message.To = uint64(from), uint64(r.self)
	if !r.admitMessage(from, message) || !r.hasRoomFor(message) || r.isBlockedByReadLease(message) || r.breakElectionTie(from, message) {
		return
	}
	switch {
	case message.Type == raftpb.MsgSnap:
		r.startSnapshotImport(from)
		return
	case message.Type == raftpb.MsgHeartbeat:
		r.recordLeaderContact(from, message.Term)
		r.recordHeartbeat(message.Term, heartbeat)
	case message.Type == raftpb.MsgApp:
		r.recordLeaderContact(from, message.Term)
		if r.stopIfDiverged(message) || r.repairAppendIfNeeded(message) {
			return
		}
		trimCommittedEntries(message, r.node.BasicStatus().Commit)
	case message.Type == raftpb.MsgHeartbeatResp && r.leader != nil:
		r.recordHeartbeatResponse(from, message.Term, heartbeat)
	case message.Type == raftpb.MsgTimeoutNow:
		r.applier.wakeIfQueued() // The follower's batch is applied during the election, not after it.
	case r.isCampaignOutdated(message):
		r.stepMessage(message)
		_ = r.node.Campaign() // It saves an election timeout. Raft has no error for a campaign.
		return
	}
	r.stepMessage(message)
}

// trimCommittedEntries removes the entries through commitIndex from an append that continues after it. Raft would discard the whole
// append, which the leader repeats only after a heartbeat. A new leader sends such an append when it delays an acknowledgement.
func trimCommittedEntries(message *raftpb.Message, commitIndex uint64) {
	if message.Index < commitIndex && commitIndex < message.Index+uint64(len(message.Entries)) {
		count := commitIndex - message.Index
		message.Index, message.LogTerm, message.Entries = commitIndex, message.Entries[count-1].Term, message.Entries[count:]
	}
}

func (r *replica) handleTick() {
	r.log.evictThrough(r.evictableIndex)
	if r.applied.entry.Index < r.evictableIndex {
		r.applier.wakeIfQueued() // Rounds were too rare for wakeNextFollower to reach it.
	}
	r.evictableIndex = r.applyingIndex
	if r.snapshot.isInstalling {
		return
	}
	if r.state.isStale {
		r.tickStale()
		return
	}
	r.tickConfirmation()
	if !r.confirmation.isConfirmed {
		return
	}
	r.tickSalvage()
	if !r.isSyncingVote() {
		r.node.Tick()
	}
	if r.leader != nil {
		r.tickLeadership()
	} else {
		r.tickFollower()
	}
}

func (r *replica) tickFollower() {
	// abandonTicks is how long a deposed leader waits to learn the outcome of its entries.
	const abandonTicks = 3
	if len(r.proposed) > 0 && r.loop.tick-r.proposed[len(r.proposed)-1].tick > abandonTicks {
		r.abandonProposals()
	}
	r.campaignIfLeaderIsSilent()
	if r.leaderID != 0 {
		r.leaderlessTicks = 0
		return
	}
	r.leaderlessTicks++
	if r.loop.tick-r.confirmation.confirmedTick < startupTicks {
		r.campaignAtStartup()
	}
}

func (r *replica) sendMessage(message *raftpb.Message) {
	if isAlias(message.To) {
		r.handleMessageToAlias(message)
		return
	}
	to := topology.NodeID(message.To)
	switch message.Type {
	case raftpb.MsgApp:
		if r.leader == nil || !r.routeAppend(to, message) {
			return
		}
	case raftpb.MsgAppResp:
		if message.To == raft.None { // It answers appendSalvaged.
			return
		}
	case raftpb.MsgPreVote:
		if !r.canCampaign() {
			return
		}
		r.recordCampaign(message)
	case raftpb.MsgTimeoutNow:
		r.revokeReadLease()
	case raftpb.MsgHeartbeat:
		r.sendHeartbeat(to, message)
		return
	case raftpb.MsgHeartbeatResp:
		r.sendHeartbeatResponse(to, message)
		return
	}
	r.loop.outbox.getFrame(r.group.id, to).writeMessage(r.group.id, message)
}

func (r *replica) publishStatus() {
	status := &Status{
		Leader:        r.leaderID,
		IsLeader:      r.leader != nil,
		Term:          r.node.BasicStatus().Term,
		Voters:        r.applied.membership.voters,
		Learners:      r.applied.membership.learners,
		Recovering:    !r.confirmation.isConfirmed || r.isRecovering() || r.state.isDamaged,
		IsStale:       r.state.isStale || r.confirmation.isGroupBehind,
		HasLostWrites: r.state.hasLostWrites,
		IsRestored:    r.state.isRestored,
		AwaitsMembers: r.awaitsMembers(),
		IsCatchingUp:  r.isCatchingUp(),

		AwaitsPromotion:   r.awaitsPromotion(),
		IsWitnessWeighted: r.applied.membership.wasWitnessWeighted && r.applied.membership.isWitnessWeighted,
	}
	if r.leader != nil {
		status.followerShortage, status.TargetVoters = r.leader.followerShortage, r.getTargetVoters()
		status.LaggingVoters, status.SilentLearners = r.listUnhealthyPeers()
	}
	if !reflect.DeepEqual(status, r.group.status.Load()) {
		r.group.status.Store(status)
	}
}
