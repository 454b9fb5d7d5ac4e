package scheduler

import (
	"cmp"
	"time"
)

// medianSampleCount is about the number of samples that the estimate of a median stands for.
const medianSampleCount = 64

// roundTripMeter separates the delay that a sender causes from the delay that its path has anyway. It
// uses medians, because on a path with jitter most round trips exceed the shortest even without a queue.
type roundTripMeter struct {
	median time.Duration
	jitter time.Duration // The median distance of a sample from median.
	// The lowest values since the sender last sent as little as it can.
	base, baseJitter time.Duration
	sampleCount      int
}

func (m *roundTripMeter) addSample(roundTrip time.Duration, isWindowMinimal bool) {
	m.sampleCount = min(m.sampleCount+1, medianSampleCount)
	m.median = m.moveMedian(m.median, roundTrip)
	m.jitter = m.moveMedian(m.jitter, (roundTrip - m.median).Abs())
	if isWindowMinimal {
		m.base, m.baseJitter = m.median, m.jitter
	}
	m.base, m.baseJitter = min(m.base, m.median), min(m.baseJitter, m.jitter)
}

// moveMedian returns estimate after one step toward sample.
func (m *roundTripMeter) moveMedian(estimate, sample time.Duration) time.Duration {
	step := cmp.Or(estimate, sample)/time.Duration(m.sampleCount) + time.Microsecond
	return estimate + min(max(sample-estimate, -step), step)
}
