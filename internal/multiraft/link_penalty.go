package multiraft

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// A leader has work outside its group, for which a quorum is not enough. So the replicas compare their LinkPenalties, and the
// leadership goes to a lower one. A failure that affects all of them alike, such as that of another node or site, moves nothing.

// LinkPenalty measures how much of a leader's work a node could not do for lack of links. Zero means none.
type LinkPenalty uint32

// UnfitLeaderPenalty is added for a node that could not lead at all. It outweighs any number
// of failed links, and is the only part of a penalty that is compared between sites.
const UnfitLeaderPenalty LinkPenalty = 1 << 12

// LocalLinkPenalty is added for each failed link within the node's site, which the lower bits count too.
// It does not rank the replicas, and only exempts a transfer from repeatedLowerPenaltyTicks.
const LocalLinkPenalty LinkPenalty = UnfitLeaderPenalty << 1

const (
	// linkPenaltyBit is the position of heartbeatFields.linkPenalty in the encoded shortage.
	linkPenaltyBit = lacksRoomToCompactBit + 1
	// lowerPenaltyTicks is how long a follower must have had a lower penalty before it takes over.
	// It exceeds the time by which two nodes differ in noticing the same failure or recovery.
	lowerPenaltyTicks = 30
	// repeatedLowerPenaltyTicks replaces lowerPenaltyTicks for links to other sites if a follower was better connected
	// within the last stableUptimeTicks. It exceeds the stall of a connection under heavy packet loss.
	repeatedLowerPenaltyTicks = 200
	// maxHigherPenaltyTicks bounds how long a follower whose links have recovered waits for a leadership.
	maxHigherPenaltyTicks = 100
	// firstComparisonTicks is the start of a term, in which a higher penalty counts as the reason for the change of leader.
	firstComparisonTicks = 10
)

// penaltyComparison is a leader's comparison of a follower's LinkPenalty with its own.
type penaltyComparison struct {
	lowerTicks int // The consecutive ticks in which it was lower.
	// isRepeated means that lowerTicks began before replica.unstableLinksEndTick.
	isRepeated bool
	// higherTicks rises in each tick in which it is higher and falls in the others.
	higherTicks int
}

// linkProbation outlasts the terms of a leader, so that a preferred peer whose link flaps does not get the leadership back in every cycle.
type linkProbation struct {
	term           uint64 // The last term of this replica that began while the peer had a higher penalty.
	lastHigherTick int
	probationTicks int // It starts with the second such term in a row, and doubles with each further one.
}

// SetLinkPenalties replaces the node's penalty for each group. The caller must not modify penalties afterwards.
func (h *Host) SetLinkPenalties(penalties map[GroupID]LinkPenalty) {
	h.loop.inbox.enqueue(func() { h.loop.linkPenalties = penalties })
}

func (r *replica) getLinkPenalty() LinkPenalty {
	if r.group.host.options.GetClusterVersion() < release.VersionRecoveryRules {
		return 0
	}
	return r.loop.linkPenalties[r.group.id]
}

// getPenaltyExcess returns by how much the penalty of the follower node exceeds this leader's.
func (r *replica) getPenaltyExcess(node topology.NodeID) int {
	penalty, own := r.leader.getFollower(node).linkPenalty%LocalLinkPenalty, r.getLinkPenalty()%LocalLinkPenalty
	if node.GetSite() != r.self.GetSite() {
		penalty, own = penalty&UnfitLeaderPenalty, own&UnfitLeaderPenalty
	}
	return int(penalty) - int(own)
}

// compareLinkPenalties runs on the leader in every tick.
func (r *replica) compareLinkPenalties() {
	for node, peer := range r.leader.followers {
		switch c, excess := &peer.comparison, r.getPenaltyExcess(node); {
		case node == r.self || !r.isActive(node):
			c.lowerTicks = 0
		case excess > 0:
			c.lowerTicks, c.higherTicks = 0, min(c.higherTicks+1, maxHigherPenaltyTicks)
			r.extendLinkProbation(node)
		case excess < 0:
			if c.lowerTicks == 0 {
				c.isRepeated = r.loop.tick < r.unstableLinksEndTick
			}
			c.lowerTicks, c.higherTicks = c.lowerTicks+1, max(c.higherTicks-1, 0)
			if c.lowerTicks >= lowerPenaltyTicks {
				r.unstableLinksEndTick = r.loop.tick + stableUptimeTicks
			}
		default:
			c.lowerTicks, c.higherTicks = 0, max(c.higherTicks-1, 0)
		}
	}
}

// extendLinkProbation runs in each tick in which peer has a higher penalty than this leader.
func (r *replica) extendLinkProbation(peer topology.NodeID) {
	probation, found := r.linkProbations[peer]
	if probation.term != r.leader.term {
		if r.loop.tick-r.leader.startTick >= firstComparisonTicks {
			return
		}
		probation.term, probation.probationTicks = r.leader.term, min(max(2*probation.probationTicks, minProbationTicks), stableUptimeTicks)
		if !found || r.loop.tick-probation.lastHigherTick >= stableUptimeTicks {
			probation.probationTicks = 0
		}
	}
	probation.lastHigherTick = r.loop.tick
	r.linkProbations[peer] = probation
}

// isOnLinkProbation reports whether the links of peer have yet to work for long enough for it to get the leadership merely because it is preferred.
func (r *replica) isOnLinkProbation(peer topology.NodeID) bool {
	probation := r.linkProbations[peer]
	return probation.term == r.leader.term && r.loop.tick-probation.lastHigherTick < probation.probationTicks
}

func (r *replica) hasBetterLinks(node topology.NodeID) bool {
	peer, own := r.leader.getFollower(node), r.getLinkPenalty()
	isUrgent := peer.linkPenalty&UnfitLeaderPenalty < own&UnfitLeaderPenalty || peer.linkPenalty/LocalLinkPenalty < own/LocalLinkPenalty
	if peer.comparison.isRepeated && !isUrgent {
		return peer.comparison.lowerTicks >= repeatedLowerPenaltyTicks
	}
	return peer.comparison.lowerTicks >= lowerPenaltyTicks
}

func (r *replica) hasWorseLinks(node topology.NodeID) bool {
	return r.leader.getFollower(node).comparison.higherTicks > 0
}

// rankByLinks returns the desired voters that satisfy isIncluded, the lowest penalty first and otherwise in their order.
func (r *replica) rankByLinks(isIncluded func(topology.NodeID) bool) []topology.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(r.desiredVoters), func(node topology.NodeID) bool { return !isIncluded(node) })
	slices.SortStableFunc(nodes, func(x, y topology.NodeID) int {
		return cmp.Compare(r.getPenaltyExcess(x), r.getPenaltyExcess(y))
	})
	return nodes
}
