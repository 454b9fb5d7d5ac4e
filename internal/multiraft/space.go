package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// An append above maxDeleteAppendBytes carries bodies, or more deletes than need to arrive at once.
	maxDeleteAppendBytes = 128 << 10
	// An append up to maxElectionAppendBytes is always stored, so that a new leader can commit and serve reads.
	maxElectionAppendBytes = 1 << 10
	// fillingDiskBit holds heartbeatFields.isFillingDisk in the encoded shortage, of which release 1.1.0 reads the low 8 bits.
	fillingDiskBit        = 8
	throttlingBit         = 9
	lacksRoomToCompactBit = 10
)

// GetShortage returns the worst lack of space on this node and, on a leader, on the group's live voters.
// The proposer must refuse what it does not admit.
func (g *Group) GetShortage() segmentlog.Shortage {
	return max(g.host.options.Log.GetSpace().GetShortage(), g.status.Load().followerShortage)
}

// HasRoomToCompact is segmentlog.Space.HasRoomToCompact on this node and on the live voters. Call it only on a leader.
func (g *Group) HasRoomToCompact() bool {
	return g.host.options.Log.GetSpace().HasRoomToCompact() && !g.lacksFollowerRoomToCompact.Load()
}

// IsLogFillingDisk reports whether the log exceeds the free space of its disk on this node or on a live voter. Call it only on a leader.
func (g *Group) IsLogFillingDisk() bool {
	return g.host.options.Log.IsFillingDisk() || g.isFollowerFillingDisk.Load()
}

// IsLogThrottling reports whether uploads must wait for the log of this node or of a live voter to shrink. Call it only on a leader.
func (g *Group) IsLogThrottling() bool {
	return g.host.options.Log.GetSpace().IsThrottling() || g.isFollowerThrottling.Load()
}

// needsSpaceOf reports whether a new entry takes space on node. An excluded voter that receives no entries gains nothing from a refusal.
func (r *replica) needsSpaceOf(node topology.NodeID) bool {
	peer := r.leader.getFollower(node)
	return r.isActive(node) && r.applied.membership.isVoter(node) && (!peer.gate.isExcluded || r.loop.tick < peer.streamingEndTick)
}

func (r *replica) publishFollowerSpace() {
	var isFillingDisk, isThrottling, lacksRoomToCompact bool
	for node, peer := range r.leader.followers {
		if r.needsSpaceOf(node) {
			isFillingDisk, isThrottling = isFillingDisk || peer.isFillingDisk, isThrottling || peer.isThrottling
			lacksRoomToCompact = lacksRoomToCompact || peer.lacksRoomToCompact
		}
	}
	r.group.isFollowerFillingDisk.Store(isFillingDisk)
	r.group.isFollowerThrottling.Store(isThrottling)
	r.group.lacksFollowerRoomToCompact.Store(lacksRoomToCompact)
}

// findFollowerShortage never refuses deletes, which a quorum can commit without the follower.
func (r *replica) findFollowerShortage() (shortage segmentlog.Shortage) {
	for node, peer := range r.leader.followers {
		if r.needsSpaceOf(node) {
			shortage = max(shortage, min(peer.shortage, segmentlog.ShortageNoEdits))
		}
	}
	return shortage
}

// hasRoomFor reports whether a shard's follower may store the entries of message. The leader
// learns of a shortage only with the next heartbeat, and admitted the entries of a catch-up long before.
func (r *replica) hasRoomFor(message *raftpb.Message) bool {
	byteCount := 0
	for index := range message.Entries {
		byteCount += len(message.Entries[index].Data)
	}
	if byteCount <= maxElectionAppendBytes || r.group.id.IsControl() {
		return true
	}
	space := r.group.host.options.Log.GetSpace()
	return space.HasRoomToCatchUp(byteCount) || (byteCount <= maxDeleteAppendBytes && space.GetShortage().AdmitsDelete())
}
