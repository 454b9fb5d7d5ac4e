package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/topology"
)

// journal/slow-nodes.md gives the reasons for these values.
const (
	// An outlier exceeds the cluster's median latency by excessFactor times that median, within the bounds of its signal,
	// and by at least minExcessFactor times. It is normal again below half of that excess.
	excessFactor    = 4
	minExcessFactor = 1.5
	// An outlier also has gapRatio times the latency of all but the slowest few nodes outside its failure domain.
	gapRatio = 1.5
	// A node is busy, not slow, at busyRatio times both the median traffic and the most that it has served at a normal latency.
	busyRatio = 1.2
	// minBusyTrafficBytes is the least traffic per second that can explain a latency.
	minBusyTrafficBytes = 1 << 20
	// capacityRoundCount is the number of consecutive normal rounds that show that a node can serve their mean traffic.
	capacityRoundCount = int(5 * time.Second / planInterval)
	// One failure domain can be slow, and one more node for every nodesPerSlowNode in its cluster.
	nodesPerSlowNode = 10
	// detectionRoundCount is well above the second for which one stall raises a node's latencies.
	detectionRoundCount = int(2500 * time.Millisecond / planInterval)
	// reportRoundCount replaces it for a node that keeps its work, and is only reported.
	reportRoundCount = int(10 * time.Second / planInterval)
)

// signal holds one kind of latency for the nodes of a cluster that have a measurement.
type signal struct {
	symptom control.Symptom
	// Less than minExcess above the median does not pay for moving work. maxExcess does, unless the median is as high.
	minExcess, maxExcess time.Duration
	latencies            map[topology.NodeID]time.Duration
	sorted               []time.Duration
}

func newSignal(symptom control.Symptom, minExcess, maxExcess time.Duration, latencies map[topology.NodeID]time.Duration) signal {
	return signal{symptom, minExcess, maxExcess, latencies, slices.Sorted(maps.Values(latencies))}
}

func getLowerMedian[T cmp.Ordered](sorted []T) T { return sorted[(len(sorted)-1)/2] }

func getMaxSlowCount(nodeCount int) int { return 1 + nodeCount/nodesPerSlowNode }

// nodeGroups maps each node of a cluster to the first of those that may be slow together with it. That is its
// failure domain, unless the rest of the cluster could not take over its work.
type nodeGroups map[topology.NodeID]topology.NodeID

func (v *view) groupNodes(site topology.Site) nodeGroups {
	domains, groups := map[string][]topology.NodeID{}, nodeGroups{}
	for _, node := range v.configuration.Nodes {
		if node.ID.GetSite() == site {
			domains[node.FailureDomain], groups[node.ID] = append(domains[node.FailureDomain], node.ID), node.ID
		}
	}
	for _, members := range domains {
		if len(members) <= (len(groups)+placement.ReplicaCount-1)/placement.ReplicaCount {
			for _, node := range members {
				groups[node] = members[0]
			}
		}
	}
	return groups
}

// admitsSlowNodes reports whether all of slowNodes may be slow at once. The largest group counts as one node.
func (g nodeGroups) admitsSlowNodes(slowNodes []control.SlowNode) bool {
	counts, largestCount := map[topology.NodeID]int{}, 0
	for _, slow := range slowNodes {
		counts[g[slow.Node]]++
		largestCount = max(largestCount, counts[g[slow.Node]])
	}
	return len(slowNodes)-largestCount < getMaxSlowCount(len(g))
}

// getSeverity returns the excess of node over the median, as a multiple of an outlier's. It is zero without a measurement.
func (s signal) getSeverity(node topology.NodeID) float64 {
	latency, found := s.latencies[node]
	if !found {
		return 0
	}
	median := getLowerMedian(s.sorted)
	return float64(latency-median) / max(float64(min(max(excessFactor*median, s.minExcess), s.maxExcess)), minExcessFactor*float64(median))
}

// isOutlier also requires a gap between node and all but the slowest few nodes outside its group.
// Latencies that are spread without such a gap indicate an overloaded cluster.
func (s signal) isOutlier(node topology.NodeID, groups nodeGroups) bool {
	if len(s.sorted) < 3 || s.getSeverity(node) < 1 {
		return false
	}
	similarCount := 0
	for other, latency := range s.latencies {
		if groups[other] != groups[node] && gapRatio*float64(latency) > float64(s.latencies[node]) {
			similarCount++
		}
	}
	return similarCount < getMaxSlowCount(len(s.sorted))
}

func (s signal) isElevated(node topology.NodeID) bool { return s.getSeverity(node) >= 0.5 }

// nodeLatencies holds the latencies of one cluster's nodes that have a measurement.
type nodeLatencies struct {
	syncs, processorWaits map[topology.NodeID]time.Duration
	// roundTrips is indexed by both ends, in either order.
	roundTrips map[topology.NodeID]map[topology.NodeID]time.Duration
}

func (v *view) collectLatencies(site topology.Site) nodeLatencies {
	syncs, processorWaits := map[topology.NodeID]time.Duration{}, map[topology.NodeID]time.Duration{}
	byPeer := map[topology.NodeID]map[topology.NodeID]time.Duration{}
	for _, node := range v.configuration.ListNodeIDs(site) {
		byPeer[node] = map[topology.NodeID]time.Duration{}
	}
	for node := range byPeer {
		if !v.isAlive(node) {
			continue
		}
		reported := v.reports[node].Latencies
		processorWaits[node] = reported.ProcessorWait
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
	return nodeLatencies{syncs: syncs, processorWaits: processorWaits, roundTrips: byPeer}
}

// measureSignals gives a node the lower median of its round trips to at least two peers, so no single peer can make it slow.
func (v *view) measureSignals(site topology.Site) []signal {
	measured, roundTrips := v.collectLatencies(site), map[topology.NodeID]time.Duration{}
	for node, latencies := range measured.roundTrips {
		if len(latencies) >= 2 {
			roundTrips[node] = getLowerMedian(slices.Sorted(maps.Values(latencies)))
		}
	}
	return []signal{
		newSignal(control.SymptomRoundTrip, 5*time.Millisecond, 12*time.Millisecond, roundTrips),
		newSignal(control.SymptomRoundTrip, 6*time.Millisecond, 6*time.Millisecond, measured.processorWaits), // A slow network hides it in the round trips.
		newSignal(control.SymptomSync, 5*time.Millisecond, 12*time.Millisecond, measured.syncs),
	}
}

func (v *view) getTraffic(node topology.NodeID) float64 {
	return float64(v.reports[node].Latencies.TrafficBytes)
}

// getOrdinaryTraffic returns the traffic that any of nodes is expected to serve at a normal latency.
func (v *view) getOrdinaryTraffic(nodes []topology.NodeID) float64 {
	var traffic []float64
	for _, node := range nodes {
		traffic = append(traffic, v.getTraffic(node))
	}
	slices.Sort(traffic)
	return max(getLowerMedian(traffic), minBusyTrafficBytes)
}

// capacityEstimate finds the highest traffic that a node has served at a normal latency for capacityRoundCount rounds.
type capacityEstimate struct {
	provenTraffic float64
	trafficSum    float64 // Of the last roundCount rounds.
	roundCount    int
}

func (c *capacityEstimate) addRound(traffic float64, isElevated bool) {
	c.trafficSum += traffic
	switch c.roundCount++; {
	case isElevated:
		*c = capacityEstimate{provenTraffic: c.provenTraffic}
	case c.roundCount == capacityRoundCount:
		*c = capacityEstimate{provenTraffic: max(c.provenTraffic, c.trafficSum/float64(c.roundCount))}
	}
}

// slowNodeDetector holds the history of each node. A new control leader starts with an empty one.
type slowNodeDetector map[topology.NodeID]*latencyHistory

type latencyHistory struct {
	// outlierScore rises in each round in which the node is an outlier, and falls twice as fast in the others.
	outlierScore int
	symptom      control.Symptom // Of the last round in which it was an outlier.
	recovery     recoveryTimer
	capacity     capacityEstimate

	// severeScore is outlierScore without the gap that an outlier needs. severeSymptom is set from reportRoundCount until zero.
	severeScore   int
	severeSymptom control.Symptom
}

func (h *latencyHistory) addRound(node topology.NodeID, signals []signal, groups nodeGroups, traffic, ordinaryTraffic float64, isSlow bool) {
	isElevated := slices.ContainsFunc(signals, func(s signal) bool { return s.isElevated(node) })
	h.capacity.addRound(traffic, isElevated)
	// The load of a busy node would stay with its replicas, or overload the next leader.
	isBusy := traffic > busyRatio*max(ordinaryTraffic, h.capacity.provenTraffic)
	if index := slices.IndexFunc(signals, func(s signal) bool { return s.isOutlier(node, groups) }); index >= 0 && !isBusy {
		h.outlierScore, h.symptom = min(h.outlierScore+1, detectionRoundCount), signals[index].symptom
	} else {
		h.outlierScore = max(h.outlierScore-2, 0)
	}
	h.updateSevereScore(node, signals, isBusy)
	h.recovery.addRound(isElevated, isSlow)
}

func (h *latencyHistory) updateSevereScore(node topology.NodeID, signals []signal, isBusy bool) {
	index := slices.IndexFunc(signals, func(s signal) bool { return s.getSeverity(node) >= 1 })
	if index < 0 || isBusy {
		if h.severeScore = max(h.severeScore-2, 0); h.severeScore == 0 {
			h.severeSymptom = ""
		}
	} else if h.severeScore = min(h.severeScore+1, reportRoundCount); h.severeScore == reportRoundCount {
		h.severeSymptom = cmp.Or(h.severeSymptom, signals[index].symptom)
	}
}

// listOtherSlowNodes follows evaluateRound. It returns those of nodes that are far above the median, but not in slowNodes.
func (d slowNodeDetector) listOtherSlowNodes(nodes []topology.NodeID, slowNodes []control.SlowNode) (others []control.SlowNode) {
	for _, node := range nodes {
		if symptom := d[node].severeSymptom; symptom != "" && control.FindSymptom(slowNodes, node) == "" {
			others = append(others, control.SlowNode{Node: node, Symptom: symptom})
		}
	}
	return others
}

// evaluateRound adds the current reports to the histories, and returns the nodes of site that are slow now.
func (d slowNodeDetector) evaluateRound(v *view, site topology.Site) []control.SlowNode {
	health, nodes, signals := v.configuration.Clusters[site].Health, v.configuration.ListNodeIDs(site), v.measureSignals(site)
	ordinaryTraffic, groups := v.getOrdinaryTraffic(nodes), v.groupNodes(site)
	for _, node := range nodes {
		if d[node] == nil {
			d[node] = new(latencyHistory)
		}
		d[node].addRound(node, signals, groups, v.getTraffic(node), ordinaryTraffic, health.GetSymptom(node) != "")
	}
	slowNodes := slices.DeleteFunc(slices.Clone(health.SlowNodes), func(slow control.SlowNode) bool {
		return !slices.Contains(nodes, slow.Node) || d[slow.Node].recovery.hasRecovered(1)
	})
	for _, node := range nodes {
		if history := d[node]; !history.recovery.isMarked && history.outlierScore == detectionRoundCount {
			if extended := slices.Concat(slowNodes, []control.SlowNode{{Node: node, Symptom: history.symptom}}); groups.admitsSlowNodes(extended) {
				slowNodes = extended
			}
		}
	}
	return slowNodes
}
