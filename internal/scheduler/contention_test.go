package scheduler

import (
	"testing"
	"testing/synctest"
	"time"
)

func addDelaySamples(s *Scheduler, delay time.Duration, sampleCount int) {
	for range sampleCount {
		s.processors.runQueue.addSample(delay)
	}
}

func TestCommitsWaitOnlyDuringSustainedContention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		for _, step := range []struct {
			name        string
			delay       time.Duration
			sampleCount int
			expected    time.Duration
		}{
			{"free processors", 20 * time.Microsecond, 200, 0},
			{"one stall", time.Second, 1, 0},
			{"saturated processors", time.Millisecond, 200, maxCommitInterval},
			{"free processors again", 20 * time.Microsecond, 200, 0},
		} {
			addDelaySamples(s, step.delay, step.sampleCount)
			if interval := s.MeasureCommitInterval(); interval != step.expected || s.IsContended() != (step.expected > 0) {
				t.Errorf("after %s: interval is %v and IsContended is %t, expected an interval of %v", step.name, interval, s.IsContended(), step.expected)
			}
		}
	})
}

func TestContentionSlowsOnlyElasticSlicesBesideUsers(t *testing.T) {
	const pauseCount = 4
	for name, test := range map[string]struct {
		class              Class
		hasUsers, isSlowed bool
	}{
		"drain beside users":  {ClassDrain, true, true},
		"drain alone":         {ClassDrain, false, false},
		"ingest beside users": {ClassIngest, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, start := New(), time.Now()
			addDelaySamples(s, time.Second, 200)
			if test.hasUsers {
				s.ObserveUserRequest()
			}
			for range pauseCount + 1 {
				if err := s.RunSlice(WithClass(t.Context(), test.class), func() error { return nil }); err != nil {
					t.Fatal(err)
				}
			}
			var expected time.Duration
			if test.isSlowed {
				expected = pauseCount * maxSlicePause
			}
			if elapsed := time.Since(start); (elapsed - expected).Abs() > SliceDuration {
				t.Errorf("%s: the slices took %v, expected %v", name, elapsed, expected)
			}
		})
	}
}
