package multiraft

import (
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/admission"
)

const (
	// maxReplayStepCount bounds the pauses of a follower's replay to two seconds.
	maxReplayStepCount = 128
	// minReplayStepLength is the number of entries that a follower replays without a pause.
	minReplayStepLength = 8
)

// replayPacer spreads the entries that a follower applies again after a restart. Requests wait
// only for a leader's replay, which thus gets the node's processors and disk first.
type replayPacer struct {
	lastIndex  uint64 // The commit index at the restart.
	stepLength int
	// isPreferredLeader ends the pauses before the election does.
	isPreferredLeader atomic.Bool
}

func newReplayPacer(appliedIndex, commitIndex uint64) *replayPacer {
	return &replayPacer{lastIndex: commitIndex, stepLength: max(int(commitIndex-appliedIndex)/maxReplayStepCount+1, minReplayStepLength)}
}

// applyReplaySteps applies the leading entries for which no request waits, and returns the others.
func (a *applier) applyReplaySteps(entries []committedEntry) ([]committedEntry, error) {
	pacer, group := a.replayPacer, a.replica.group
	for len(entries) > pacer.stepLength && entries[pacer.stepLength].index <= pacer.lastIndex {
		if group.id.IsControl() || group.GetStatus().IsLeader || pacer.isPreferredLeader.Load() {
			break
		}
		if err := a.applyBatch(applyTask{entries: entries[:pacer.stepLength]}); err != nil {
			return nil, err
		}
		entries = entries[pacer.stepLength:]
		admission.PauseStep(a.replica.ctx, 0)
	}
	return entries, nil
}
