package multiraft

import (
	"slices"
	"time"
)

// A command in the log can no longer be refused, so its proposer would time out behind more than the disks can
// write. A shard's leader therefore keeps only a window of users' commands in the log, and the others in its queue.

const (
	// The window is what the group committed in the last windowTicks, and at least minWindowBytes.
	windowTicks    = 5
	minWindowBytes = pipelineBytes
	// While the window is full, a queue whose oldest command has waited for admissionDelay admits no further
	// one, and refuses those that have waited for queueTimeout. Both are well below the callers' timeouts.
	admissionDelay = time.Second
	queueTimeout   = 3 * time.Second
)

// writeWindow holds the bytes of users' commands that a leader committed in each of the last ticks.
type writeWindow [windowTicks + 1]int

func (w *writeWindow) addCommitted(byteCount int) { w[0] += byteCount }

func (w *writeWindow) advanceTick() {
	copy(w[1:], w[:])
	w[0] = 0
}

func (w *writeWindow) getSize() (byteCount int) {
	for _, committed := range w {
		byteCount += committed
	}
	return max(byteCount, minWindowBytes)
}

func sumCommandBytes(proposals []proposal) (byteCount int) {
	for index := range proposals {
		byteCount += len(proposals[index].data)
	}
	return byteCount
}

// takeUsersLocked removes the first count proposals from the users' queue.
func (g *Group) takeUsersLocked(count int) []proposal {
	taken := g.proposals[:count:count]
	g.proposals = append(make([]proposal, 0, len(g.proposals)), g.proposals[count:]...)
	g.queuedBytes -= sumCommandBytes(taken)
	return taken
}

// countFittingLocked returns how many queued proposals start within the free part of the window.
func (g *Group) countFittingLocked() (count int) {
	for byteCount := 0; count < len(g.proposals) && byteCount < g.inFlight.freeBytes; count++ {
		byteCount += len(g.proposals[count].data)
	}
	return count
}

// isCongestedLocked reports whether the queue exceeds the free part of the window, and its oldest command has waited for delay at now.
func (g *Group) isCongestedLocked(now, delay time.Duration) bool {
	return len(g.proposals) > 0 && g.queuedBytes > g.inFlight.freeBytes && now-g.proposals[0].stageStart >= delay
}

// refuseExpiredProposals runs on a leader in every tick.
func (g *Group) refuseExpiredProposals() {
	var expired []proposal
	g.mutex.Lock()
	if now := g.host.getUptime(); g.isCongestedLocked(now, queueTimeout) {
		count := slices.IndexFunc(g.proposals, func(queued proposal) bool { return now-queued.stageStart < queueTimeout })
		if count < 0 {
			count = len(g.proposals)
		}
		expired = g.takeUsersLocked(count)
	}
	g.mutex.Unlock()
	g.host.counters.overloadRefusals.Add(uint64(len(expired)))
	g.failProposals(expired, ErrOverloaded)
}
