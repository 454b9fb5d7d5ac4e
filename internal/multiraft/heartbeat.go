package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// heartbeatFields is what the host sends along with Raft's heartbeat or its response.
type heartbeatFields struct {
	// sendTime is the leader's uptime at the heartbeat. A response repeats the latest one of its term, or zero.
	sendTime time.Duration
	progress groupProgress // Not set in responses.

	// The other fields are set in responses only.
	appliedIndex uint64
	baseIndex    uint64 // The entry before the first that the follower retains.
	exportIndex  uint64 // Of the oldest snapshot that it is still sending as a former leader.
	shortage     segmentlog.Shortage
	// isFillingDisk is segmentlog.Log.IsFillingDisk.
	isFillingDisk      bool
	isThrottling       bool        // See segmentlog.Space.IsThrottling.
	lacksRoomToCompact bool        // See segmentlog.Space.HasRoomToCompact.
	linkPenalty        LinkPenalty // It needs release.VersionRecoveryRules.
	// requestsLeadership is set by the preferred leader if the present one is slow. That
	// node may not know it yet, because it stores a configuration before it acts on it.
	requestsLeadership bool
}

func (r *replica) sendHeartbeat(to topology.NodeID, message *raftpb.Message) {
	r.loop.outbox.getFrame(r.group.id, to).writeHeartbeat(r.group.id, message, heartbeatFields{sendTime: r.group.host.getUptime(), progress: r.heartbeat.progress})
}

func (r *replica) recordHeartbeat(term uint64, fields heartbeatFields) {
	if term >= max(r.hardState.Term, r.heartbeat.term) {
		r.heartbeat.term, r.heartbeat.sendTime, r.heartbeat.progress = term, fields.sendTime, fields.progress
		r.suspendVotes()
	}
}

func (r *replica) sendHeartbeatResponse(to topology.NodeID, message *raftpb.Message) {
	space := r.group.host.options.Log.GetSpace()
	fields := heartbeatFields{
		appliedIndex:       r.getAdvertisedIndex(),
		baseIndex:          r.log.base.Index,
		exportIndex:        r.group.host.exports.getOldestIndex(r.group.id),
		shortage:           space.GetShortage(),
		isThrottling:       space.IsThrottling(),
		lacksRoomToCompact: !space.HasRoomToCompact(),
		isFillingDisk:      r.group.host.options.Log.IsFillingDisk(),
		linkPenalty:        r.getLinkPenalty(),
		requestsLeadership: r.isPreferredLeader() && r.isSlow(to),
	}
	if message.Term == r.heartbeat.term {
		fields.sendTime = r.heartbeat.sendTime
	}
	r.loop.outbox.getFrame(r.group.id, to).writeHeartbeat(r.group.id, message, fields)
}

func (r *replica) recordHeartbeatResponse(from topology.NodeID, term uint64, fields heartbeatFields) {
	peer := r.leader.getFollower(from)
	peer.heartbeatFields, peer.heartbeatTick, peer.wasAbsent = fields, r.loop.tick, false
	if term == r.leader.term && fields.sendTime != 0 && !r.group.id.IsControl() {
		r.loop.latencies.addRoundTrip(from, r.group.host.getUptime()-fields.sendTime)
		peer.leaseExpiry = fields.sendTime + readLeaseDuration
		r.renewReadLease()
		r.applyExclusions()
	}
}
