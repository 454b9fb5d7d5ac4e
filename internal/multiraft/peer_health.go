package multiraft

import "github.com/epochstore/epochstore/internal/topology"

const (
	// laggingPeerTicks is how long a voter may be silent or behind before its leader reports it.
	laggingPeerTicks = 10
	// silentLearnerTicks is how long a learner may be silent before its leader reports it. It allows for the install of a snapshot.
	silentLearnerTicks = 100
)

// peerHealth counts the consecutive ticks in which a member has been silent, and has been silent or behind.
type peerHealth struct{ silentTicks, laggingTicks int }

// observePeers runs on the leader in every tick, after refreshProgress.
func (r *replica) observePeers() {
	for node, peer := range r.leader.followers {
		switch {
		case node == r.self || !r.applied.membership.isMember(node):
			peer.health = peerHealth{}
		case !r.isActive(node):
			peer.health = peerHealth{peer.health.silentTicks + 1, peer.health.laggingTicks + 1}
		case max(peer.progress.Match, peer.gate.acknowledgedIndex) < r.leader.commitSamples[0]:
			peer.health = peerHealth{laggingTicks: peer.health.laggingTicks + 1}
		default:
			peer.health = peerHealth{}
		}
	}
}

// listUnhealthyPeers returns Status.LaggingVoters and Status.SilentLearners of a leader.
func (r *replica) listUnhealthyPeers() (laggingVoters, silentLearners []topology.NodeID) {
	for _, node := range r.applied.membership.voters {
		if peer := r.leader.followers[node]; peer != nil && peer.health.laggingTicks >= laggingPeerTicks {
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
