package multiraft

import (
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// The nodes of a cluster never stop at the same instant. The later ones commit empty entries, for absences and elections, and their
// watermarks pass the log of the first. A snapshot taken before further writes looks the same, but lacks the record of a graceful stop.

// recordGracefulStop runs after the Raft loop has ended. It skips the replicas whose disks may be old.
func (l *loop) recordGracefulStop() {
	for _, r := range l.replicas {
		c := &r.confirmation
		isUnverifiedBackup := r.state.isRestored && c.hasRestoredQuorum && !c.wasMoved // The record would make its next start a move.
		if c.isConfirmed && !isUnverifiedBackup && !r.isRecovering() && !r.state.isDamaged && !r.log.getLast().isBefore(c.voteFloor) {
			r.state.hasStoppedGracefully = true
			l.records.writeState(r)
		}
	}
	l.recordLastEntries()
	_ = l.records.log.WaitDurable() // The log reports its own failure, and the next start then assumes a crash.
}

// hasStoppedIdleWith reports whether this replica and the sender of reply both stopped gracefully, and the sender lacks
// no command through committed. A reply that is not extended cannot say how its sender stopped.
func (r *replica) hasStoppedIdleWith(reply probeReply, committed EntryID) bool {
	return r.confirmation.followsGracefulStop && (reply.followsGracefulStop || !reply.isExtended) &&
		r.log.contains(reply.last) && !r.mayHoldCommands(reply.last.Index+1, committed.Index)
}

// A replica that exits before the shard's last command cannot be part of a bare quorum. So when all voters
// shut down together, the leader stops accepting commands first, and the followers stay until their handoff times out.

// AnnounceShutdown tells the peers of the node's shards that HandOffLeadership will follow.
func (h *Host) AnnounceShutdown() { h.isShuttingDown.Store(true) }

// sendShutdownNotices runs in every tick.
func (r *replica) sendShutdownNotices() {
	if host := r.group.host; host.isShuttingDown.Load() && !r.group.id.IsControl() && host.hasExtendedFormats() {
		for _, peer := range removeNode(r.applied.membership.voters, r.self) {
			r.loop.outbox.getFrame(r.group.id, peer).writeUvarints(uint64(r.group.id), uint64(itemShutdownNotice))
		}
	}
}

func (l *loop) isPeerShuttingDown(peer topology.NodeID) bool {
	noticeTick, found := l.shutdownNoticeTicks[peer]
	return found && l.tick-noticeTick <= absentVoterTicks
}

// isShardStopping reports whether the peer that leads the shard is shutting down or, if no peer leads it, any other voter.
func (r *replica) isShardStopping() bool {
	if r.leaderID != 0 && r.leaderID != r.self {
		return !r.group.id.IsControl() && r.loop.isPeerShuttingDown(r.leaderID)
	}
	return !r.group.id.IsControl() && slices.ContainsFunc(r.applied.membership.voters, r.loop.isPeerShuttingDown)
}

// isWholeShardHandingOff reports whether this leader is handing off, and every other voter is too or is inactive. See getAdvertisedIndex.
func (r *replica) isWholeShardHandingOff() bool {
	return !r.group.id.IsControl() && r.isHandingOff() && !slices.ContainsFunc(r.applied.membership.voters, func(voter topology.NodeID) bool {
		return voter != r.self && r.isActive(voter) && r.leader.getFollower(voter).appliedIndex > 0
	})
}
