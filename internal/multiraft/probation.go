package multiraft

import "github.com/epochstore/epochstore/internal/topology"

// A node that keeps crashing would cost its groups an election each time if it always got its leaderships back. Its peers
// count its starts by the nonces of its probes. Silence does not count, so overload puts no node on probation.

const (
	// minProbationTicks is the probation after the second crash in a row. It doubles with each further one.
	minProbationTicks = 100
	// stableUptimeTicks is the uptime that ends a series of crashes, and the longest probation.
	stableUptimeTicks = 6000
	// minControlTermTicks is how long a control leader keeps a leadership for which another node is preferred. It decides
	// nothing in its first 1.5 s, so a preferred node that fails in any shorter cycle would otherwise prevent all decisions.
	minControlTermTicks = 30
)

// peerStart describes the latest start of a peer's replica.
type peerStart struct {
	nonce          uint64
	tick           int
	followsCrash   bool
	probationTicks int
}

func (r *replica) recordPeerStart(peer topology.NodeID, nonce uint64) {
	previous, found := r.peerStarts[peer]
	if found && previous.nonce == nonce {
		return
	}
	start := peerStart{nonce: nonce, tick: r.loop.tick}
	noticeTick, hasNotice := r.loop.shutdownNoticeTicks[peer]
	start.followsCrash = found && (!hasNotice || noticeTick < previous.tick)
	if start.followsCrash && previous.followsCrash && start.tick-previous.tick < stableUptimeTicks {
		start.probationTicks = min(max(2*previous.probationTicks, minProbationTicks), stableUptimeTicks)
	}
	r.peerStarts[peer] = start
}

// isOnProbation reports whether peer has yet to stay up for long enough to get the leadership merely because it is preferred.
func (r *replica) isOnProbation(peer topology.NodeID) bool {
	start := r.peerStarts[peer]
	return r.loop.tick-start.tick < start.probationTicks
}

func (r *replica) isNewControlLeader() bool {
	return r.group.id.IsControl() && r.loop.tick-r.leader.startTick < minControlTermTicks
}
