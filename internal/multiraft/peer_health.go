package multiraft

import "github.com/epochstore/epochstore/internal/topology"

const (
	// laggingPeerTicks is how long a voter may be silent or behind before its leader reports it. A control voter may be at a distant site.
	laggingPeerTicks, laggingControlPeerTicks = 10, 20
	// silentLearnerTicks is how long a learner may be silent before its leader reports it. It allows for the install of a snapshot.
	silentLearnerTicks = 100
)

// peerHealth is a leader's verdict on a member. It times how long the member takes to reach one commit index after another.
type peerHealth struct {
	silentTicks  int
	awaitedIndex uint64
	awaitedTicks int
	isLagging    bool // The member has exceeded the time for this awaitedIndex, or did for the previous one.
}

// observePeers runs on the leader in every tick, after refreshProgress.
func (r *replica) observePeers() {
	timeoutTicks := laggingPeerTicks
	if r.group.id.IsControl() {
		timeoutTicks = laggingControlPeerTicks
	}
	for node, peer := range r.leader.followers {
		h := &peer.health
		switch {
		case node == r.self || !r.applied.membership.isMember(node):
			*h = peerHealth{}
		case r.isActive(node) && max(peer.progress.Match, peer.gate.acknowledgedIndex) >= h.awaitedIndex:
			*h = peerHealth{awaitedIndex: r.hardState.Commit, isLagging: h.awaitedTicks >= timeoutTicks}
		default:
			if h.silentTicks++; r.isActive(node) {
				h.silentTicks = 0
			}
			h.awaitedTicks++
			h.isLagging = h.isLagging || h.awaitedTicks >= timeoutTicks
		}
	}
}

// listUnhealthyPeers returns Status.LaggingVoters and Status.SilentLearners of a leader.
func (r *replica) listUnhealthyPeers() (laggingVoters, silentLearners []topology.NodeID) {
	for _, node := range r.applied.membership.voters {
		if peer := r.leader.followers[node]; peer != nil && peer.health.isLagging {
			laggingVoters = append(laggingVoters, node)
		}
	}
	for _, node := range r.applied.membership.learners {
		if peer := r.leader.followers[node]; peer != nil && peer.health.silentTicks >= silentLearnerTicks {
			silentLearners = append(silentLearners, node)
		}
	}
	return laggingVoters, silentLearners
}
