package multiraft

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// A commit waits for every voter that is not excluded, so the latest one sets its latency. The leader therefore
// measures how long after a quorum each voter acknowledges, and excludes one that keeps delaying commits (journal/late-replicas.md).

const (
	// A voter is late in a tick if its mean lateness exceeds minLateness and half the time that the quorum needed.
	minLateness = 2 * time.Millisecond
	// A voter's score rises in each late tick, and falls twice as fast in the others. It is consistently late from maxLatenessScore until zero.
	maxLatenessScore = 8
	// latenessLifetimeTicks is the time without a sample after which a voter is no longer late, so that an idle shard includes it again.
	latenessLifetimeTicks = 5
)

// latenessMeter samples one voter's acknowledgements, one entry at a time.
type latenessMeter struct {
	// The voter has yet to acknowledge sampledIndex if isPending. A quorum did at the uptime quorumAt, quorumTime after its proposal.
	sampledIndex         uint64
	isPending            bool
	quorumAt, quorumTime time.Duration

	// These cover the current tick.
	latenessSum, toleranceSum time.Duration

	score, idleTickCount int
	isConsistentlyLate   bool
}

func (m *latenessMeter) endTick() {
	switch {
	case m.toleranceSum == 0 && m.isPending:
	case m.toleranceSum == 0:
		if m.idleTickCount++; m.idleTickCount >= latenessLifetimeTicks {
			m.score = 0
		}
	case m.latenessSum > m.toleranceSum:
		m.score, m.idleTickCount = min(m.score+1, maxLatenessScore), 0
	default:
		m.score, m.idleTickCount = max(m.score-2, 0), 0
	}
	m.isConsistentlyLate = m.score == maxLatenessScore || (m.isConsistentlyLate && m.score > 0)
	m.latenessSum, m.toleranceSum = 0, 0
}

// sampleLateness follows each acknowledgement. quorumIndex is the result of getQuorumIndex.
func (r *replica) sampleLateness(quorumIndex uint64) {
	now := r.group.host.getUptime()
	position := slices.IndexFunc(r.proposed, func(proposed proposedEntry) bool {
		return proposed.id == EntryID{Term: r.leader.term, Index: quorumIndex}
	})
	isNewQuorum := position >= 0 && quorumIndex > r.leader.gate.sampledIndex
	r.leader.gate.sampledIndex = quorumIndex
	for _, voter := range r.applied.membership.voters {
		gate := r.getGate(voter)
		m := &gate.lateness
		if isNewQuorum && !m.isPending {
			m.sampledIndex, m.isPending, m.quorumAt, m.quorumTime = quorumIndex, true, now, now-r.proposed[position].uptime
		}
		if m.isPending && gate.acknowledgedIndex >= m.sampledIndex {
			m.isPending = false
			m.latenessSum += now - m.quorumAt
			m.toleranceSum += max(m.quorumTime/2, minLateness)
		}
	}
}

// isLateAndRedundant reports whether voter is consistently late, and the shard can commit without it.
func (r *replica) isLateAndRedundant(voter topology.NodeID) bool {
	return r.getGate(voter).lateness.isConsistentlyLate && r.isRedundant(voter)
}
