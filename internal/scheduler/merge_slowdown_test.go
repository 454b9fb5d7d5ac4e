package scheduler

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestLeaderMergesAtThePaceOfItsCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		runWithLatency := func(latency time.Duration) (processors float64) {
			for range filterIntervalCount {
				s.ObserveWriteLatency(latency, 1)
				s.EndInterval(NodeState{})
			}
			processors, _ = s.GetSlowdowns()
			return processors
		}
		runWithLatency(minReferenceLatency)
		s.ObserveDrain()
		own := runWithLatency(5 * minReferenceLatency)
		expectSlowdown(t, "without a median", own, 4, maxSlowdown)
		s.ObserveMedianSlowdown(maxSlowdown)
		expectSlowdown(t, "below the median", runWithLatency(5*minReferenceLatency), own, own)
		s.ObserveMedianSlowdown(3)
		expectSlowdown(t, "above the median", runWithLatency(5*minReferenceLatency), 3, 3)
		s.SetLeadershipRatio(2)
		expectSlowdown(t, "with twice the shards", runWithLatency(5*minReferenceLatency), 1.5, 1.5)
	})
}
