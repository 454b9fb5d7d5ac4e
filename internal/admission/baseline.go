package admission

import (
	"cmp"
	"slices"
	"time"
)

const (
	// tailShare is the share of the requests that take longer than the tail, which is thus a p99.
	tailShare = 0.01
	// minRequestCount is the number of requests that have a tail.
	minRequestCount = 1 / tailShare
	// Elastic work may raise the tail by the larger of these.
	toleratedShare      = 0.25
	minToleratedRise    = 5 * time.Millisecond
	baselineSampleCount = 50
	// One node in nodesPerOutlier is ignored. A large cluster nearly always has one that stalls for a reason of its own.
	nodesPerOutlier = 10
)

// sample holds users' latencies between two decisions, by report. A report with fewer than minRequestCount is joined with the next.
type sample []Latencies

func (s *sample) addReport(latencies Latencies) {
	if len(*s) == 0 || (*s)[len(*s)-1].countRequests() >= minRequestCount {
		*s = append(*s, Latencies{})
	}
	(*s)[len(*s)-1].addAll(latencies)
}

func (s sample) hasTail() bool { return len(s) > 0 && s[0].countRequests() >= minRequestCount }

// summary describes the requests of one kind in a sample.
type summary struct {
	pooled Histogram
	// tails holds those of the median node and of the slowest one that is no outlier.
	tails [2]time.Duration
}

// summarizeKind reports false if s has no request of kind.
func (s sample) summarizeKind(kind RequestKind) (summary, bool) {
	var tails []time.Duration
	pooled := Histogram{}
	for _, latencies := range s {
		if histogram := latencies[kind]; histogram != nil {
			tails = append(tails, histogram.getTail(tailShare))
			pooled.addAll(histogram)
		}
	}
	if len(tails) == 0 {
		return summary{}, false
	}
	slices.Sort(tails)
	last, outlierCount := len(tails)-1, (len(tails)+nodesPerOutlier/2)/nodesPerOutlier
	return summary{pooled, [...]time.Duration{tails[last/2], tails[last-outlierCount]}}, true
}

// baseline holds recent summaries without repair or drain, oldest first.
type baseline [requestKindCount][]summary

func (b *baseline) addSample(s sample) {
	for kind := range RequestKind(requestKindCount) {
		if latest, found := s.summarizeKind(kind); found {
			b[kind] = append(b[kind][max(len(b[kind])+1-baselineSampleCount, 0):], latest)
		}
	}
}

// getToleratedRise derives from the tail of the whole baseline, with its stalls and its slow nodes.
func (b *baseline) getToleratedRise(kind RequestKind) float64 {
	pooled := Histogram{}
	for _, earlier := range b[kind] {
		pooled.addAll(earlier.pooled)
	}
	share := tailShare * baselineSampleCount / float64(len(b[kind])) // One stall would dominate a short baseline.
	return max(toleratedShare*float64(pooled.getTail(share)), float64(minToleratedRise))
}

// getRise compares the tail of latest at index with its median in the baseline, which one stall does not raise.
func (b *baseline) getRise(kind RequestKind, latest summary, index int) float64 {
	var tails []time.Duration
	for _, earlier := range b[kind] {
		tails = append(tails, earlier.tails[index])
	}
	slices.Sort(tails)
	return float64(latest.tails[index] - tails[(len(tails)-1)/2])
}

// getExcess returns the rise of both summary.tails, as multiples of the tolerated rise. Each kind
// has the weight of its requests. It reports false unless most of them have a baseline.
func (b *baseline) getExcess(s sample) (typical, slowest float64, isKnown bool) {
	var knownCount, totalCount float64
	for kind := range RequestKind(requestKindCount) {
		latest, found := s.summarizeKind(kind)
		requestCount := float64(latest.pooled.countRequests())
		if totalCount += requestCount; found && len(b[kind]) > 0 {
			weight := requestCount / b.getToleratedRise(kind)
			typical += weight * b.getRise(kind, latest, 0)
			slowest += weight * b.getRise(kind, latest, 1)
			knownCount += requestCount
		}
	}
	return typical / max(knownCount, 1), slowest / max(knownCount, 1), knownCount > totalCount/2
}

// getExcessOver returns the rise of the median node's tail from earlier to the best summary of b, as a
// multiple of the rise that b tolerates. Each kind has the weight of its requests.
func (b *baseline) getExcessOver(earlier *baseline) float64 {
	var excess, totalCount float64
	for kind := range RequestKind(requestKindCount) {
		if len(b[kind]) > 0 && len(earlier[kind]) > 0 {
			best := slices.MinFunc(b[kind], func(x, y summary) int { return cmp.Compare(x.tails[0], y.tails[0]) })
			requestCount := float64(best.pooled.countRequests())
			excess += requestCount * earlier.getRise(kind, best, 0) / b.getToleratedRise(kind)
			totalCount += requestCount
		}
	}
	return excess / max(totalCount, 1)
}
