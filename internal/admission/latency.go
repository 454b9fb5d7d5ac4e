package admission

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// RequestKind groups users' requests whose latencies are comparable.
type RequestKind uint8

// The kinds of requests.
const (
	RequestWrite RequestKind = iota
	RequestRead
	RequestList
	RequestLarge     // A read or a write whose body takes a noticeable time to transfer.
	RequestForwarded // From a node of the other cluster.

	requestKindCount = iota
)

// The buckets of a Histogram span 0.25 ms to 16 s.
const (
	firstBucketBound   = 250 * time.Microsecond
	bucketsPerDoubling = 12
	bucketCount        = 16 * bucketsPerDoubling
)

func findBucket(latency time.Duration) int {
	doublings := math.Log2(float64(max(latency, firstBucketBound)) / float64(firstBucketBound))
	return min(int(math.Round(doublings*bucketsPerDoubling)), bucketCount-1)
}

// Histogram counts requests by the logarithm of their latency.
type Histogram map[int]int

func (h Histogram) countRequests() (totalCount int) {
	for _, count := range h {
		totalCount += count
	}
	return totalCount
}

func (h Histogram) addAll(other Histogram) {
	for bucket, count := range other {
		h[bucket] += count
	}
}

// getTail returns the latency that the given share of the requests exceed.
func (h Histogram) getTail(share float64) time.Duration {
	totalCount := h.countRequests()
	bucket := bucketCount - 1
	for aboveCount := h[bucket]; bucket > 0 && float64(aboveCount) <= share*float64(totalCount); aboveCount += h[bucket] {
		bucket--
	}
	return time.Duration(float64(firstBucketBound) * math.Exp2(float64(bucket)/bucketsPerDoubling))
}

// Latencies holds a Histogram for each kind that has requests.
type Latencies map[RequestKind]Histogram

func (l Latencies) countRequests() (totalCount int) {
	for _, histogram := range l {
		totalCount += histogram.countRequests()
	}
	return totalCount
}

func (l Latencies) addCount(kind RequestKind, bucket, count int) {
	if l[kind] == nil {
		l[kind] = Histogram{}
	}
	l[kind][bucket] += count
}

func (l Latencies) addAll(other Latencies) {
	for kind, histogram := range other {
		for bucket, count := range histogram {
			l.addCount(kind, bucket, count)
		}
	}
}

type latencyRecorder [bucketCount]atomic.Uint32

// ObserveRequest records that cluster has served a user's request after latency.
func (s *Scheduler) ObserveRequest(cluster topology.Site, kind RequestKind, latency time.Duration) {
	s.latencies[cluster][kind][findBucket(latency)].Add(1)
}

// takeLatencies returns the requests to cluster since the last call.
func (s *Scheduler) takeLatencies(cluster topology.Site) Latencies {
	latencies := Latencies{}
	for kind := range RequestKind(requestKindCount) {
		for bucket := range bucketCount {
			if counter := &s.latencies[cluster][kind][bucket]; counter.Load() > 0 {
				latencies.addCount(kind, bucket, int(counter.Swap(0)))
			}
		}
	}
	if cluster == topology.Site(s.ownCluster.Load()) {
		s.link.observeWrites(latencies[RequestWrite])
		if len(latencies) > 0 {
			s.steady.lastRequestAt.Store(new(time.Now()))
		}
	}
	return latencies
}
