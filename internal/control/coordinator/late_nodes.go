package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// A write crosses its leader's network four times, and a shard can exclude a follower but not its leader. So a node that is
// far from slow still sets the cluster's p99 while it leads. journal/write-tail.md gives the reasons for these values.
const (
	// A late node exceeds the median of a latency by these multiples of that median, and by at least minLateExcess.
	roundTripExcessFactor, syncExcessFactor = 0.75, 1.25
	minLateExcess                           = 2500 * time.Microsecond
	// A median above maxNormalLatency means that the cluster is overloaded, and fewer leaders would make that worse.
	maxNormalLatency = 10 * time.Millisecond
	// A node's severity is averaged over about severityRoundCount rounds. One round counts as at
	// most maxRoundSeverity, so that a stall, which stays in the reports for a second, makes no node late.
	severityRoundCount = int(2 * time.Second / planInterval)
	maxRoundSeverity   = 2
	// A node above maxLateTrafficRatio times the median traffic has a hot shard, which would delay its next leader too.
	maxLateTrafficRatio = 1.5
	// A leader sends each body to two followers. Above a median of maxLightTrafficBytes a second, fewer leaders could fill
	// their networks, so no node becomes late. At minHeavyTrafficBytes every late node leads again.
	maxLightTrafficBytes, minHeavyTrafficBytes = 80e6, 160e6
	// maxAvoidedPercent bounds the slow and late nodes together, so the others lead at most two thirds more shards.
	maxAvoidedPercent = 40
	// A late node must be normal lateRecoveryFactor times as long as a slow one. Its return gains little, and interrupts its shards' drains.
	lateRecoveryFactor = 4
)

// lateNodeDetector holds the history of each node. A new control leader starts with an empty one.
type lateNodeDetector map[topology.NodeID]*latenessHistory

type latenessHistory struct {
	severity float64 // The mean excess over a median, as a multiple of a late node's.
	recovery recoveryTimer
}

// evaluateRound adds the current reports to the histories, and returns Health.LateNodes of site.
func (d lateNodeDetector) evaluateRound(v *view, site topology.Site, slowNodes []control.SlowNode) []topology.NodeID {
	if site != v.configuration.GetPrimary() {
		return nil
	}
	nodes, previous := v.configuration.ListNodeIDs(site), v.configuration.Clusters[site].Health.LateNodes
	isAvoided := func(node topology.NodeID) bool {
		return slices.Contains(previous, node) || control.FindSymptom(slowNodes, node) != ""
	}
	measured, ordinaryTraffic := v.collectLatencies(site), v.getOrdinaryTraffic(nodes)
	isTrafficLight := ordinaryTraffic > minBusyTrafficBytes && ordinaryTraffic <= maxLightTrafficBytes
	severities := measureSeverities(measured.syncs, syncExcessFactor)
	for node, severity := range measureSeverities(findShortestRoundTrips(measured, isAvoided), roundTripExcessFactor) {
		severities[node] = max(severities[node], severity)
	}
	var candidates []topology.NodeID
	freeCount := len(nodes) * maxAvoidedPercent / 100
	for _, node := range nodes {
		if d[node] == nil {
			d[node] = new(latenessHistory)
		}
		history := d[node]
		history.severity += (min(severities[node], maxRoundSeverity) - history.severity) / float64(severityRoundCount)
		history.recovery.addRound(history.severity >= 0.5, slices.Contains(previous, node))
		if isAvoided(node) {
			freeCount--
		} else if history.severity >= 1 && isTrafficLight && v.getTraffic(node) <= maxLateTrafficRatio*ordinaryTraffic {
			candidates = append(candidates, node)
		}
	}
	slices.SortStableFunc(candidates, func(x, y topology.NodeID) int { return cmp.Compare(severities[y], severities[x]) })
	kept := slices.DeleteFunc(slices.Clone(previous), func(node topology.NodeID) bool {
		return ordinaryTraffic >= minHeavyTrafficBytes || !slices.Contains(nodes, node) || d[node].recovery.hasRecovered(lateRecoveryFactor)
	})
	return append(kept, candidates[:min(len(candidates), max(freeCount, 0))]...)
}

// findShortestRoundTrips returns each node's shortest round trip to a peer that is not avoided, if it has two such peers.
// A round trip is long if either end is late. A leader's followers are its only peers once they lead nothing themselves.
func findShortestRoundTrips(measured nodeLatencies, isAvoided func(topology.NodeID) bool) map[topology.NodeID]time.Duration {
	shortest := map[topology.NodeID]time.Duration{}
	for node, byPeer := range measured.roundTrips {
		var roundTrips []time.Duration
		for peer, roundTrip := range byPeer {
			if !isAvoided(peer) {
				roundTrips = append(roundTrips, roundTrip)
			}
		}
		if len(roundTrips) >= 2 || (len(roundTrips) == 1 && isAvoided(node)) {
			shortest[node] = slices.Min(roundTrips)
		}
	}
	return shortest
}

// measureSeverities returns the excess of each node in latencies over their median, as a multiple of a late node's.
func measureSeverities(latencies map[topology.NodeID]time.Duration, excessFactor float64) map[topology.NodeID]float64 {
	severities, sorted := map[topology.NodeID]float64{}, slices.Sorted(maps.Values(latencies))
	if len(sorted) < 3 || getLowerMedian(sorted) > maxNormalLatency {
		return severities
	}
	median := getLowerMedian(sorted)
	for node, latency := range latencies {
		severities[node] = max(float64(latency-median), 0) / max(excessFactor*float64(median), float64(minLateExcess))
	}
	return severities
}
