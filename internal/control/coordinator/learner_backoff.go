package coordinator

import (
	"maps"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// learnerRetryDelay is how long a node that stayed silent as a learner of the control group is offered no vote.
const learnerRetryDelay = 30 * time.Second

// learnerBackoff holds when each such node may be tried again. The voters change in one joint
// configuration, so a learner that runs but takes no part in Raft would hold up all the others.
type learnerBackoff map[topology.NodeID]time.Time

func (b learnerBackoff) observeLearners(v *view) {
	maps.DeleteFunc(b, func(node topology.NodeID, retryAt time.Time) bool {
		return v.now.After(retryAt) || !v.isReachable(node)
	})
	for _, node := range v.silentLearners {
		b[node] = v.now.Add(learnerRetryDelay)
	}
}

// mayGainVote reports whether node can be expected to catch up as a learner.
func (v *view) mayGainVote(node topology.NodeID) bool {
	_, isBackingOff := v.learnerBackoff[node]
	return v.isReachable(node) && !isBackingOff
}
