package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// A write crosses its leader's network four times, and a shard can exclude a follower but not its leader. So a node that is
// far from slow still sets the cluster's p99 while it leads. journal/write-tail.md gives the reasons for these values.
const (
	// A late node exceeds the median round trip by lateExcessFactor times that median, and by at least minLateExcess.
	lateExcessFactor = 0.75
	minLateExcess    = 2500 * time.Microsecond
	// Above maxNormalRoundTrip the cluster is overloaded, and fewer leaders would make that worse.
	maxNormalRoundTrip = 10 * time.Millisecond
	// A node's severity is averaged over about severityRoundCount rounds. One round counts as at
	// most maxRoundSeverity, so that a stall, which stays in the reports for a second, makes no node late.
	severityRoundCount = int(2 * time.Second / planInterval)
	maxRoundSeverity   = 2
	// A node above maxLateTrafficRatio times the median traffic has a hot shard, which would delay its next leader too.
	maxLateTrafficRatio = 1.5
	// maxAvoidedPercent bounds the slow and late nodes together, so the others lead at most two thirds more shards.
	maxAvoidedPercent = 40
)

// lateNodeDetector holds the history of each node. A new control leader starts with an empty one.
type lateNodeDetector map[topology.NodeID]*latenessHistory

type latenessHistory struct {
	severity float64 // The mean excess over the median round trip, as a multiple of a late node's.
	recovery recoveryTimer
}

// evaluateRound adds the current reports to the histories, and returns the nodes of site that are late now and not among slowNodes.
func (d lateNodeDetector) evaluateRound(v *view, site topology.Site, slowNodes []control.SlowNode) []topology.NodeID {
	if site != v.configuration.GetPrimary() {
		return nil
	}
	nodes, roundTrips := v.configuration.ListNodeIDs(site), v.measureSignals(site)[0]
	previous, ordinaryTraffic := v.configuration.Clusters[site].Health.LateNodes, v.getOrdinaryTraffic(nodes)
	mayAddNodes := len(roundTrips.sorted) >= 3 && getLowerMedian(roundTrips.sorted) <= maxNormalRoundTrip && ordinaryTraffic > minBusyTrafficBytes
	var kept, candidates []topology.NodeID
	for _, node := range nodes {
		if d[node] == nil {
			d[node] = new(latenessHistory)
		}
		history, wasLate := d[node], slices.Contains(previous, node)
		history.severity += (getLateSeverity(roundTrips, node) - history.severity) / float64(severityRoundCount)
		history.recovery.addRound(history.severity >= 0.5, wasLate)
		switch {
		case control.FindSymptom(slowNodes, node) != "":
		case wasLate && !history.recovery.hasRecovered():
			kept = append(kept, node)
		case mayAddNodes && history.severity >= 1 && v.getTraffic(node) <= maxLateTrafficRatio*ordinaryTraffic:
			candidates = append(candidates, node)
		}
	}
	slices.SortStableFunc(candidates, func(x, y topology.NodeID) int { return cmp.Compare(d[y].severity, d[x].severity) })
	late := slices.Concat(kept, candidates)
	late = late[:min(len(late), max(len(nodes)*maxAvoidedPercent/100-len(slowNodes), 0))]
	slices.Sort(late)
	return late
}

// getLateSeverity returns zero for a node without a measurement.
func getLateSeverity(roundTrips signal, node topology.NodeID) float64 {
	latency, found := roundTrips.latencies[node]
	if !found {
		return 0
	}
	median := getLowerMedian(roundTrips.sorted)
	return min(max(float64(latency-median), 0)/max(lateExcessFactor*float64(median), float64(minLateExcess)), maxRoundSeverity)
}
