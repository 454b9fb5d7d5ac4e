package scheduler

import (
	"cmp"
	"time"
)

// medianSampleCount is about the number of samples that the estimate of a median stands for.
const medianSampleCount = 64

// medianEstimate moves one step toward each sample.
type medianEstimate struct {
	value       time.Duration
	sampleCount int
}

func (m *medianEstimate) addSample(sample time.Duration) {
	m.sampleCount = min(m.sampleCount+1, medianSampleCount)
	step := cmp.Or(m.value, sample)/time.Duration(m.sampleCount) + time.Microsecond
	m.value += min(max(sample-m.value, -step), step)
}

// roundTripMeter separates the delay that a sender causes from the delay that its path has anyway. It
// uses medians, because on a path with jitter most round trips exceed the shortest even without a queue.
type roundTripMeter struct {
	median medianEstimate
	jitter medianEstimate // Of the distance of a sample from median.
	// The lowest values since the sender last sent as little as it can.
	base, baseJitter time.Duration
}

func (m *roundTripMeter) addSample(roundTrip time.Duration, isWindowMinimal bool) {
	m.median.addSample(roundTrip)
	m.jitter.addSample((roundTrip - m.median.value).Abs())
	if isWindowMinimal {
		m.base, m.baseJitter = m.median.value, m.jitter.value
	}
	m.base, m.baseJitter = min(m.base, m.median.value), min(m.baseJitter, m.jitter.value)
}
