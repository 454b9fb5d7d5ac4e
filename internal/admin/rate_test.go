package admin

import (
	"math"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestTimeLeftFollowsTheNetShrinkage(t *testing.T) {
	start := time.Unix(0, 0)
	earlier := rateSample{start, countersByEpoch{1: {BacklogObjects: 1000, BacklogBytes: 1000}}}
	for name, test := range map[string]struct {
		counters shard.EpochCounters
		expected float64 // Negative if unknown.
	}{
		"draining":         {shard.EpochCounters{BacklogObjects: 800, BacklogBytes: 800, SettledObjects: 200}, 8},
		"bytes are slower": {shard.EpochCounters{BacklogObjects: 500, BacklogBytes: 900, SettledObjects: 500}, 18},
		"new changes":      {shard.EpochCounters{BacklogObjects: 900, BacklogBytes: 900, SettledObjects: 600}, 18},
		"growing":          {shard.EpochCounters{BacklogObjects: 1100, BacklogBytes: 1100, SettledObjects: 600}, -1},
		"empty":            {shard.EpochCounters{SettledObjects: 1000}, 0},
	} {
		backlog := measureBacklog(earlier, rateSample{start.Add(2 * time.Second), countersByEpoch{1: test.counters}}, 1)
		secondsLeft := -1.0
		if backlog.SecondsLeft != nil {
			secondsLeft = *backlog.SecondsLeft
		}
		if expectedRate := float64(test.counters.SettledObjects) / 2; secondsLeft != test.expected || *backlog.ObjectsPerSecond != expectedRate {
			t.Errorf("%s: %v s left at %v objects/s, expected %v s at %v", name, secondsLeft, *backlog.ObjectsPerSecond, test.expected, expectedRate)
		}
	}
}

func TestQuantilesInterpolateWithinABucket(t *testing.T) {
	var counts latencyCounts
	counts[0], counts[3] = 98, 2
	rate := counts.getRate(4)
	expectedP50, expectedP99 := s3.LatencyBounds[0].Seconds()*50/98, (s3.LatencyBounds[2]+s3.LatencyBounds[3]).Seconds()/2
	if rate.PerSecond != 25 || math.Abs(*rate.P50Seconds-expectedP50) > 1e-9 || math.Abs(*rate.P99Seconds-expectedP99) > 1e-9 {
		t.Errorf("%v/s with p50 %v and p99 %v, expected 25/s, %v and %v", rate.PerSecond, *rate.P50Seconds, *rate.P99Seconds, expectedP50, expectedP99)
	}
}
