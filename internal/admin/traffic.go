package admin

import (
	"time"

	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/topology"
)

// Traffic describes the recent S3 requests of a cluster's reachable nodes.
type Traffic struct {
	Reads  RequestRate `json:"reads"`
	Writes RequestRate `json:"writes"`
	// FailuresPerSecond counts refusals and server errors.
	FailuresPerSecond float64 `json:"failures_per_second"`
	// StaleReadsPerSecond counts the answers that may lack a change of the other cluster. StaleMissesPerSecond is the 404s among them.
	StaleReadsPerSecond  float64 `json:"stale_reads_per_second"`
	StaleMissesPerSecond float64 `json:"stale_misses_per_second"`
}

// RequestRate gives the rate and latency of one class of requests. The
// quantiles are interpolated from a histogram, and unknown without requests.
type RequestRate struct {
	PerSecond  float64  `json:"per_second"`
	P50Seconds *float64 `json:"p50_seconds"`
	P99Seconds *float64 `json:"p99_seconds"`
}

// latencyCounts counts requests by the buckets of s3.LatencyBounds.
type latencyCounts [len(s3.LatencyBounds) + 1]uint64

// trafficCounters counts one node's requests since it started.
type trafficCounters struct {
	Reads, Writes                     latencyCounts `json:",omitzero"`
	Failures, StaleReads, StaleMisses uint64        `json:",omitempty"`
}

// countTraffic returns zero on a witness.
func (s *Server) countTraffic() (sum trafficCounters) {
	if s.options.GetS3Statistics == nil {
		return sum
	}
	for _, operation := range s.options.GetS3Statistics().Operations {
		counts := &sum.Reads
		if operation.IsWrite {
			counts = &sum.Writes
		}
		counts.addIncrease(&latencyCounts{}, (*latencyCounts)(&operation.LatencyCounts))
		sum.Failures += operation.Refusals + operation.ServerErrors
		sum.StaleReads += operation.StaleReads
		sum.StaleMisses += operation.StaleMisses
	}
	return sum
}

// getIncrease takes a counter that fell for one that restarted from zero.
func getIncrease(before, after uint64) uint64 {
	if after < before {
		return after
	}
	return after - before
}

func (c *latencyCounts) addIncrease(before, after *latencyCounts) {
	for index := range c {
		c[index] += getIncrease(before[index], after[index])
	}
}

// measureTraffic returns nil unless some node of cluster is in both snapshots.
func measureTraffic(earlier, current *snapshot, cluster topology.Site) *Traffic {
	var increase trafficCounters
	nodeCount := 0
	for id, after := range current.responses {
		before, found := earlier.responses[id]
		if id.GetSite() != cluster || !found || before.err != nil || after.err != nil {
			continue
		}
		nodeCount++
		increase.addIncrease(&before.report.Traffic, &after.report.Traffic)
	}
	seconds := current.takenAt.Sub(earlier.takenAt).Seconds()
	if nodeCount == 0 || seconds <= 0 {
		return nil
	}
	return increase.describeRates(seconds)
}

func (c *trafficCounters) addIncrease(before, after *trafficCounters) {
	c.Reads.addIncrease(&before.Reads, &after.Reads)
	c.Writes.addIncrease(&before.Writes, &after.Writes)
	c.Failures += getIncrease(before.Failures, after.Failures)
	c.StaleReads += getIncrease(before.StaleReads, after.StaleReads)
	c.StaleMisses += getIncrease(before.StaleMisses, after.StaleMisses)
}

func (c *trafficCounters) describeRates(seconds float64) *Traffic {
	return &Traffic{
		Reads:                c.Reads.getRate(seconds),
		Writes:               c.Writes.getRate(seconds),
		FailuresPerSecond:    float64(c.Failures) / seconds,
		StaleReadsPerSecond:  float64(c.StaleReads) / seconds,
		StaleMissesPerSecond: float64(c.StaleMisses) / seconds,
	}
}

func (c *latencyCounts) getRate(seconds float64) RequestRate {
	var total float64
	for _, count := range c {
		total += float64(count)
	}
	if total == 0 {
		return RequestRate{}
	}
	return RequestRate{PerSecond: total / seconds, P50Seconds: new(c.findLatency(0.5 * total)), P99Seconds: new(c.findLatency(0.99 * total))}
}

// findLatency returns the latency, in seconds, of the request with the given positive rank.
func (c *latencyCounts) findLatency(rank float64) float64 {
	var lower time.Duration
	for index, upper := range s3.LatencyBounds {
		count := float64(c[index])
		if rank <= count {
			return lower.Seconds() + (upper-lower).Seconds()*rank/count
		}
		rank, lower = rank-count, upper
	}
	return lower.Seconds()
}
