package admin

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestHistoryCountsEachSampleOnceAndLeavesGapsEmpty(t *testing.T) {
	samples := map[topology.NodeID][]historySample{}
	for nodeIndex := range 3 {
		for interval := 9; interval >= 0; interval-- {
			isPaused := interval == 5 && nodeIndex > 0
			if isPaused {
				continue
			}
			jitter := time.Duration(interval%2*2-1) * time.Millisecond
			sample := historySample{Age: time.Duration(interval)*HistoryInterval + jitter, Traffic: trafficCounters{Failures: 2}}
			if nodeIndex == 0 && interval != 3 {
				sample.Backlogs = map[topology.ShardID]int64{0: int64(interval)}
			}
			node := topology.NewNodeID(topology.ClusterA, nodeIndex)
			samples[node] = append(samples[node], sample)
		}
	}
	var failureRates []float64
	var backlogs []int64
	var missingCounts []int
	for _, point := range buildHistory(newHealthyReportSet().deployment, samples, time.Unix(1000, 0), 6*HistoryInterval) {
		rate, backlog := -1.0, int64(-1)
		if cluster := point.Clusters[topology.ClusterA]; cluster != nil {
			missingCounts = append(missingCounts, cluster.MissingNodeCount)
			if rate = cluster.Traffic.FailuresPerSecond; cluster.BacklogObjects != nil {
				backlog = *cluster.BacklogObjects
			}
		}
		failureRates, backlogs = append(failureRates, rate), append(backlogs, backlog)
		if point.Clusters[topology.ClusterB] != nil {
			t.Errorf("cluster b has a point at %v, but no sample", point.Time)
		}
	}
	if expected := []float64{3, 1, 3, 3, 3, 3}; !slices.Equal(failureRates, expected) {
		t.Errorf("the failure rates are %v, expected %v", failureRates, expected)
	}
	if expected := []int{0, 2, 0, 0, 0, 0}; !slices.Equal(missingCounts, expected) {
		t.Errorf("the numbers of nodes without a sample are %v, expected %v", missingCounts, expected)
	}
	if expected := []int64{6, 5, 4, -1, 2, 1}; !slices.Equal(backlogs, expected) {
		t.Errorf("the backlogs are %v, expected %v", backlogs, expected)
	}
}

func TestSlowRequestsAreNotDrawnFarSlower(t *testing.T) {
	for _, latency := range []time.Duration{6 * time.Second, 12 * time.Second, 25 * time.Second} {
		var counts latencyCounts
		index, _ := slices.BinarySearch(s3.LatencyBounds[:], latency)
		counts[index] = 100
		if p99 := *counts.getRate(1).P99Seconds; p99 > 1.3*latency.Seconds() {
			t.Errorf("requests of %v have a p99 of %.1f s", latency, p99)
		}
	}
}
