package scheduler

import "time"

// filteredRoundTripCount is the lifetime of a Link's samples. The window sees a growing queue that much later (journal/noisy-receivers.md).
const filteredRoundTripCount = 2

// RecentMinimum filters round trips. A queue on the link delays every piece, but a stalled sender or receiver
// delays only some, so the shortest recent round trip measures the queue alone. The zero value is empty.
type RecentMinimum struct {
	samples []roundTripSample // Ascending in both fields.
}

type roundTripSample struct {
	endedAt   time.Time
	roundTrip time.Duration
}

// AddSample returns the minimum of roundTrip and of the samples from the last lifetime.
func (m *RecentMinimum) AddSample(roundTrip, lifetime time.Duration) time.Duration {
	for len(m.samples) > 0 && m.samples[len(m.samples)-1].roundTrip >= roundTrip {
		m.samples = m.samples[:len(m.samples)-1]
	}
	for len(m.samples) > 0 && time.Since(m.samples[0].endedAt) > lifetime {
		m.samples = m.samples[1:]
	}
	m.samples = append(m.samples, roundTripSample{time.Now(), roundTrip})
	return m.samples[0].roundTrip
}
