package maintenance

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// catchUpTimeout is how long a voter may take to sync the committed entries before it counts as lagging.
	catchUpTimeout      = time.Second
	catchUpPollInterval = 10 * time.Millisecond
)

// voterPosition is the end of a voter's log, as the leader last saw it.
type voterPosition struct {
	matchIndex uint64
	maxVersion object.Version // No entry up to matchIndex issued a higher one.
	reachedAt  time.Time
}

// ListDependentReplicas returns the voters whose rows may still point at fragments that the leader's table had
// released before the call, for bodies of which the other cluster has no copy. Any voter can be the only survivor
// of its shard, and the keys of a rewritten pack are only in the entries that it lacks. So such fragments must stay.
func (l *Leader) ListDependentReplicas(ctx context.Context) ([]topology.NodeID, error) {
	var requiredIndex uint64
	for start := time.Now(); ; {
		progress, err := l.Group.GetVoterProgress()
		if err != nil {
			return nil, err
		}
		if requiredIndex == 0 {
			requiredIndex = progress.CommitIndex
		}
		dependents, isAdvancing, err := l.findDependents(progress, requiredIndex)
		if err != nil || !isAdvancing || time.Since(start) >= catchUpTimeout {
			return dependents, err
		}
		if err := wait.Sleep(ctx, catchUpPollInterval); err != nil {
			return nil, err
		}
	}
}

// findDependents returns the dependent voters below requiredIndex, and whether one of them has advanced within catchUpTimeout.
func (l *Leader) findDependents(progress *multiraft.VoterProgress, requiredIndex uint64) (dependents []topology.NodeID, isAdvancing bool, err error) {
	status, err := l.Shard.GetStatus()
	if err != nil {
		return nil, false, err
	}
	l.positionsMutex.Lock()
	defer l.positionsMutex.Unlock()
	for node, matchIndex := range progress.MatchIndexes {
		position, isKnown := l.voterPositions[node]
		switch {
		case matchIndex >= requiredIndex:
			continue
		case matchIndex > progress.AppliedIndex: // status.Version does not cover the voter's entries yet.
			dependents, isAdvancing = append(dependents, node), true
			continue
		case !isKnown || position.matchIndex != matchIndex:
			position = voterPosition{matchIndex: matchIndex, maxVersion: status.Version, reachedAt: time.Now()}
			l.voterPositions[node] = position
		}
		if position.maxVersion.After(status.Shipped) || l.Shard.HasRetainedCopies() {
			dependents, isAdvancing = append(dependents, node), isAdvancing || time.Since(position.reachedAt) < catchUpTimeout
		}
	}
	return dependents, isAdvancing, nil
}
