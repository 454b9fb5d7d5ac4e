package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// journal/slow-nodes.md gives the reasons for these values.
const (
	// A node is an outlier at outlierRatio times the cluster's median latency. It is
	// normal again below normalRatio times the median.
	outlierRatio = 1.75
	normalRatio  = 1.5
	// One node can be slow, and one more for every nodesPerSlowNode in its cluster.
	nodesPerSlowNode = 10
	// detectionRoundCount is well above the second for which one stall raises a node's latencies.
	detectionRoundCount = int(2500 * time.Millisecond / planInterval)
	// A node may be normal only because it has no work. So the time for which it must be
	// normal doubles whenever it is slow again within maxRecoveryRoundCount.
	minRecoveryRoundCount = int(15 * time.Second / planInterval)
	maxRecoveryRoundCount = int(16 * time.Minute / planInterval)
	// elevatedRoundPenalty keeps a node slow while it is elevated in a tenth of the rounds, and tolerates noise.
	elevatedRoundPenalty = 10
)

// signal holds one kind of latency for the nodes of a cluster that have a measurement.
type signal struct {
	symptom control.Symptom
	// minExcess is the least difference from the median that justifies moving work.
	minExcess time.Duration
	latencies map[topology.NodeID]time.Duration
	sorted    []time.Duration
}

func newSignal(symptom control.Symptom, minExcess time.Duration, latencies map[topology.NodeID]time.Duration) signal {
	return signal{symptom, minExcess, latencies, slices.Sorted(maps.Values(latencies))}
}

func getLowerMedian(sorted []time.Duration) time.Duration { return sorted[(len(sorted)-1)/2] }

func getMaxSlowCount(nodeCount int) int { return 1 + nodeCount/nodesPerSlowNode }

// isOutlier also requires a gap between node and all but the slowest few nodes.
// Latencies that are spread without such a gap indicate an overloaded cluster.
func (s signal) isOutlier(node topology.NodeID) bool {
	nodeCount := len(s.sorted)
	if nodeCount < 3 {
		return false
	}
	latency, median := s.latencies[node], getLowerMedian(s.sorted)
	highestOfRest := s.sorted[nodeCount-1-getMaxSlowCount(nodeCount)]
	return latency >= median+s.minExcess && float64(latency) >= max(outlierRatio*float64(median), normalRatio*float64(highestOfRest))
}

// isElevated is false for a node without a measurement.
func (s signal) isElevated(node topology.NodeID) bool {
	latency, found := s.latencies[node]
	if !found {
		return false
	}
	median := getLowerMedian(s.sorted)
	return float64(latency) >= normalRatio*float64(median) && latency >= median+s.minExcess/2
}

// measureSignals derives the nodes' latencies from their reports. A round trip counts for both of its
// ends, and a node gets the lower median over at least two peers, so no single peer can make it slow.
func (v *view) measureSignals(site topology.Site) []signal {
	syncs, roundTrips := map[topology.NodeID]time.Duration{}, map[topology.NodeID]time.Duration{}
	byPeer := map[topology.NodeID]map[topology.NodeID]time.Duration{}
	for _, node := range v.configuration.ListNodeIDs(site) {
		byPeer[node] = map[topology.NodeID]time.Duration{}
	}
	for node := range byPeer {
		if !v.isAlive(node) {
			continue
		}
		reported := v.reports[node].Latencies
		if reported.Sync > 0 {
			syncs[node] = reported.Sync
		}
		for peer, latency := range reported.RoundTrips {
			if byPeer[peer] != nil {
				latency = max(latency, byPeer[node][peer])
				byPeer[node][peer], byPeer[peer][node] = latency, latency
			}
		}
	}
	for node, latencies := range byPeer {
		if len(latencies) >= 2 {
			roundTrips[node] = getLowerMedian(slices.Sorted(maps.Values(latencies)))
		}
	}
	return []signal{
		newSignal(control.SymptomRoundTrip, 3*time.Millisecond, roundTrips),
		newSignal(control.SymptomSync, 20*time.Millisecond, syncs), // A quorum commits without the slowest disk.
	}
}

// slowNodeDetector holds the history of each node. A new control leader starts with an empty one.
type slowNodeDetector map[topology.NodeID]*latencyHistory

type latencyHistory struct {
	// outlierScore rises in each round in which the node is an outlier, and falls twice as fast in the others.
	outlierScore int
	symptom      control.Symptom // Of the last round in which it was an outlier.
	normalRounds int             // Since it became slow, less elevatedRoundPenalty for each other round.
	// recoveryRoundCount is the normalRounds that end the slow state. It is zero for the minimum.
	recoveryRoundCount  int
	roundsSinceRecovery int
	isSlow              bool
}

func (h *latencyHistory) addRound(node topology.NodeID, signals []signal, isSlow bool) {
	if index := slices.IndexFunc(signals, func(s signal) bool { return s.isOutlier(node) }); index >= 0 {
		h.outlierScore, h.symptom = min(h.outlierScore+1, detectionRoundCount), signals[index].symptom
	} else {
		h.outlierScore = max(h.outlierScore-2, 0)
	}
	if h.normalRounds++; slices.ContainsFunc(signals, func(s signal) bool { return s.isElevated(node) }) {
		h.normalRounds = max(h.normalRounds-elevatedRoundPenalty, 0)
	}
	if !isSlow {
		h.normalRounds = 0
	}
	switch h.roundsSinceRecovery++; {
	case isSlow:
	case h.isSlow:
		h.recoveryRoundCount, h.roundsSinceRecovery = min(2*h.getRecoveryRoundCount(), maxRecoveryRoundCount), 0
	case h.roundsSinceRecovery > maxRecoveryRoundCount:
		h.recoveryRoundCount = 0
	}
	h.isSlow = isSlow
}

func (h *latencyHistory) getRecoveryRoundCount() int {
	return cmp.Or(h.recoveryRoundCount, minRecoveryRoundCount)
}

// evaluateRound adds the current reports to the histories, and returns the nodes of site that are slow now.
func (d slowNodeDetector) evaluateRound(v *view, site topology.Site) []control.SlowNode {
	health, nodes, signals := v.configuration.Clusters[site].Health, v.configuration.ListNodeIDs(site), v.measureSignals(site)
	for _, node := range nodes {
		if d[node] == nil {
			d[node] = new(latencyHistory)
		}
		d[node].addRound(node, signals, health.GetSymptom(node) != "")
	}
	slowNodes := slices.DeleteFunc(slices.Clone(health.SlowNodes), func(slow control.SlowNode) bool {
		return !slices.Contains(nodes, slow.Node) || d[slow.Node].normalRounds >= d[slow.Node].getRecoveryRoundCount()
	})
	for _, node := range nodes {
		if history := d[node]; !history.isSlow && history.outlierScore == detectionRoundCount && len(slowNodes) < getMaxSlowCount(len(nodes)) {
			slowNodes = append(slowNodes, control.SlowNode{Node: node, Symptom: history.symptom})
		}
	}
	return slowNodes
}
