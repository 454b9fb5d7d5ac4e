package admission

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// A node's delay is the moving average, over about delaySampleCount reports, of the latency that delayShare of its small writes exceed.
	delayShare       = 0.1
	delaySampleCount = 16
	// A congested node has congestionRatio times the median delay. At most one in nodesPerCongestedNode counts as congested.
	congestionRatio       = 1.25
	nodesPerCongestedNode = 4
)

// congestionTable holds the delay of each node that has recently served writes.
type congestionTable map[topology.NodeID]nodeDelay

type nodeDelay struct {
	delay      time.Duration
	reportedAt time.Time
}

func (t congestionTable) addWrites(node topology.NodeID, writes Histogram) {
	latest := writes.getTail(delayShare)
	delay := cmp.Or(t[node].delay, latest)
	t[node] = nodeDelay{delay + (latest-delay)/delaySampleCount, time.Now()}
}

// listCongestedNodes returns the nodes whose users wait longest, in order of rising delay. It drops outdated delays.
func (t congestionTable) listCongestedNodes() []topology.NodeID {
	maps.DeleteFunc(t, func(_ topology.NodeID, d nodeDelay) bool {
		return time.Since(d.reportedAt) > delaySampleCount*reportInterval
	})
	nodes := slices.SortedFunc(maps.Keys(t), func(a, b topology.NodeID) int { return cmp.Or(cmp.Compare(t[a].delay, t[b].delay), cmp.Compare(a, b)) })
	return slices.DeleteFunc(nodes[len(nodes)-len(nodes)/nodesPerCongestedNode:], func(node topology.NodeID) bool {
		return float64(t[node].delay) < congestionRatio*float64(t[nodes[len(nodes)/2]].delay)
	})
}

// ListCongestedNodes returns the nodes of this node's cluster whose users wait longest, in order of rising delay. These few
// set the cluster's tail, so elastic work should load others where it has the choice. The caller must not modify the result.
func (s *Scheduler) ListCongestedNodes() []topology.NodeID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.grants[s.ownCluster.Load()].CongestedNodes
}
