package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestReplicationDoesNotYieldToTheQueuesOfItsOwnUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const localDelay, duration = 60 * time.Millisecond, 3 * time.Second
		scheduler, link := New(), duplexLink{simulatedLink: simulatedLink{bytesPerSecond: 50e6, roundTrip: 40 * time.Millisecond}}
		scheduler.ownCluster.Store(uint32(topology.ClusterA))
		resource := scheduler.NewPath(topology.ClusterB)
		measureRate := func() float64 {
			bytesBefore := link.sentBytes[0]
			for start := time.Now(); time.Since(start) < duration; {
				link.sendMessage(WithClass(t.Context(), ClassIngest), resource, 0, 1<<20)
			}
			link.receipts.Wait()
			return float64(link.sentBytes[0]-bytesBefore) / duration.Seconds()
		}
		measureRate()
		link.roundTrip += localDelay
		scheduler.ObserveRequest(topology.ClusterA, RequestWrite, localDelay)
		scheduler.takeLatencies(topology.ClusterA)
		if rate := measureRate(); rate < 0.8*link.bytesPerSecond {
			t.Errorf("the link carried %.0f bytes a second, expected 80%% of %.0f", rate, link.bytesPerSecond)
		}
	})
}

func TestLinkIsLimitedWhileItQueuesAtALowRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const base, queued, lowRate = 40 * time.Millisecond, 60 * time.Millisecond, fastLinkRate / 4
		s := New()
		for index, phase := range []struct {
			roundTrips []time.Duration
			rate       Rate
			isLimited  bool
		}{
			{[]time.Duration{base}, lowRate, false},
			{[]time.Duration{queued}, lowRate, true},
			{[]time.Duration{base, queued}, lowRate, true},
			{[]time.Duration{base}, lowRate, false},
			{[]time.Duration{queued}, 2 * fastLinkRate, false},
		} {
			for piece := range 4 * linkMeterBytes / minWindow {
				time.Sleep(phase.rate.getDuration(minWindow))
				s.link.observePiece(minWindow, phase.roundTrips[piece%len(phase.roundTrips)], base, base/2, false)
			}
			if s.IsLinkLimited() != phase.isLimited {
				t.Errorf("after phase %d, expected IsLinkLimited to return %t", index, phase.isLimited)
			}
		}
	})
}
