package replication

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
)

const testBaseline = 8 * time.Millisecond

// writeFor reports one write each millisecond, with the latency that getLatency returns.
func writeFor(p *pacer, duration time.Duration, getLatency func() time.Duration) {
	for range duration / time.Millisecond {
		p.observeLatency(getLatency())
		time.Sleep(time.Millisecond)
	}
}

// measureDrainRate returns the work per second that p admits once it has settled.
func measureDrainRate(p *pacer, getLatency func() time.Duration) float64 {
	const batchCost, duration = 100, 5 * time.Second
	ctx, cancel := context.WithCancel(context.Background())
	var drain sync.WaitGroup
	var admitted float64
	settledAt := time.Now().Add(duration)
	drain.Go(func() {
		for p.wait(ctx, batchCost) == nil {
			if time.Now().After(settledAt) {
				admitted += batchCost
			}
		}
	})
	writeFor(p, 2*duration, getLatency)
	cancel()
	drain.Wait()
	return admitted / duration.Seconds()
}

func TestPacerFollowsAddedDelay(t *testing.T) {
	for name, test := range map[string]struct {
		getDelay func(rate float64) time.Duration
		expected float64
	}{
		"the tolerated delay":         {func(float64) time.Duration { return absoluteDelay }, referenceRate},
		"4 times the tolerated delay": {func(float64) time.Duration { return 4 * absoluteDelay }, referenceRate / 2},
		"8 times the tolerated delay": {func(float64) time.Duration { return 8 * absoluteDelay }, referenceRate / 4},
		"no delay":                    {func(float64) time.Duration { return 0 }, 4 * referenceRate},
		"a delay that grows with the rate": {
			func(rate float64) time.Duration {
				return time.Duration(rate / (8 * referenceRate) * float64(absoluteDelay))
			}, 2 * referenceRate,
		},
		"overload, at the floor": {func(float64) time.Duration { return time.Second }, control.DefaultMinDrainRate},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newPacer()
				writeFor(p, 5*time.Second, func() time.Duration { return testBaseline })
				// The old primary's return must not raise the baseline.
				writeFor(p, 2*time.Second, func() time.Duration { return 10 * testBaseline })
				actual := measureDrainRate(p, func() time.Duration { return testBaseline + test.getDelay(p.getRate()) })
				if actual < 0.9*test.expected || actual > 1.1*test.expected {
					t.Errorf("rate = %.0f, expected %.0f within 10%%", actual, test.expected)
				}
			})
		})
	}
}

func TestPacerDelaysNothingWithoutWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		writeFor(p, time.Second, func() time.Duration { return testBaseline })
		time.Sleep(2 * idleTimeout)
		start := time.Now()
		for range 10 {
			if err := p.wait(t.Context(), referenceRate); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(start); elapsed != 0 {
			t.Errorf("waited %v, expected no delay", elapsed)
		}
	})
}

func TestPacerKeepsConfiguredMinRateUnderOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer()
		writeFor(p, 5*time.Second, func() time.Duration { return testBaseline })
		for _, minRate := range []int{5 * control.DefaultMinDrainRate, 2 * control.DefaultMinDrainRate} {
			p.setMinRate(minRate)
			actual := measureDrainRate(p, func() time.Duration { return time.Second })
			if expected := float64(minRate); actual < 0.9*expected || actual > 1.1*expected {
				t.Errorf("rate = %.0f, expected %.0f within 10%%", actual, expected)
			}
		}
	})
}
