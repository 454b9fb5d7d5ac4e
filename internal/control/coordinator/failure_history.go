package coordinator

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// failureHistory dates the failures of nodes and clusters on the leader's monotonic clock. The time without a leader does not count.
type failureHistory struct {
	// failingSince has an element for each member that is silent, or whose links do not let it work as a replica.
	failingSince map[topology.NodeID]time.Time
	// outageAt is when each cluster last had no live node.
	outageAt map[topology.Site]time.Time
}

// newFailureHistory continues the history of the earlier leaders in a term that begins at now.
func newFailureHistory(inherited controlrpc.FailureEvidence, now time.Time) failureHistory {
	h := failureHistory{failingSince: map[topology.NodeID]time.Time{}, outageAt: map[topology.Site]time.Time{}}
	for node, duration := range inherited.FailureDurations {
		h.failingSince[node] = now.Add(-duration)
	}
	for _, cluster := range topology.Clusters {
		h.outageAt[cluster] = now.Add(-inherited.TimesSinceOutage[cluster])
	}
	return h
}

// advanceToView returns the history that includes the reports of v. It does not modify h.
func (h failureHistory) advanceToView(v *view) failureHistory {
	next := failureHistory{failingSince: map[topology.NodeID]time.Time{}, outageAt: map[topology.Site]time.Time{}}
	// A failure is dated from this view and not from the node's last report, so that a pause of the leader does not count.
	failedAt := v.now.Add(-min(reportLifetime, v.now.Sub(v.leaderSince)))
	for _, node := range v.configuration.ListMemberIDs() {
		if v.isReachable(node) && !v.isCutFromCluster(node) {
			continue
		}
		next.failingSince[node] = failedAt
		if since, found := h.failingSince[node]; found {
			next.failingSince[node] = since
		}
	}
	for _, cluster := range topology.Clusters {
		next.outageAt[cluster] = h.outageAt[cluster]
		if v.hasAwaitedReports() && !slices.ContainsFunc(v.configuration.ListNodeIDs(cluster), v.isAlive) {
			next.outageAt[cluster] = v.now
		}
	}
	return next
}

// collectEvidence returns what the next leader needs of the history of v and of detector.
func collectEvidence(v *view, detector *failureDetector) controlrpc.FailureEvidence {
	evidence := controlrpc.FailureEvidence{
		FailureDurations: map[topology.NodeID]time.Duration{}, TimesSinceOutage: map[topology.Site]time.Duration{},
		SilentRounds: map[topology.Site]map[topology.ShardID]int{},
		Epoch:        v.configuration.Epoch, StandbyRounds: detector.standbyRounds, OutageRounds: detector.outageRounds,
	}
	for node, since := range v.failingSince {
		evidence.FailureDurations[node] = v.now.Sub(since)
	}
	for _, cluster := range topology.Clusters {
		evidence.TimesSinceOutage[cluster], evidence.SilentRounds[cluster] = v.now.Sub(v.outageAt[cluster]), map[topology.ShardID]int{}
		for shard, count := range detector.silentRounds[cluster] {
			if count > 0 {
				evidence.SilentRounds[cluster][topology.ShardID(shard)] = count
			}
		}
	}
	return evidence
}
