package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

const testInterval, testBaseline = 100 * time.Millisecond, 4 * time.Millisecond

// runIntervals reports, for duration, the write latency that getLatency returns for the current slowdown. It returns the last slowdown.
func runIntervals(s *Scheduler, duration time.Duration, hasElasticWork bool, getLatency func(slowdown float64) time.Duration) float64 {
	for range duration / testInterval {
		if hasElasticWork {
			s.writeGovernor.addElasticCost(testInterval / maxSlowdown)
		}
		s.ObserveWriteLatency(getLatency(s.writeGovernor.getSlowdown()), 100)
		s.EndInterval(NodeState{})
	}
	return s.writeGovernor.getSlowdown()
}

func fixLatency(latency time.Duration) func(float64) time.Duration {
	return func(float64) time.Duration { return latency }
}

func newSchedulerWithBaseline(baseline time.Duration) *Scheduler {
	s := New()
	s.idleAt.Store(int64(time.Hour))
	runIntervals(s, 10*time.Second, false, fixLatency(baseline))
	return s
}

func expectSlowdown(t *testing.T, situation string, slowdown, lowest, highest float64) {
	t.Helper()
	if slowdown < lowest || slowdown > highest {
		t.Errorf("%s: the slowdown is %.2f, expected %g to %g", situation, slowdown, lowest, highest)
	}
}

func TestElasticWorkSlowsOnlyForAddedLatency(t *testing.T) {
	for _, baseline := range []time.Duration{testBaseline, 80 * time.Millisecond} {
		s := newSchedulerWithBaseline(baseline)
		expectSlowdown(t, "at the baseline", runIntervals(s, time.Minute, true, fixLatency(baseline)), 1, 1.05)
		expectSlowdown(t, "after 0.2 s of a long delay", runIntervals(s, 2*testInterval, true, fixLatency(12*baseline)), maxSlowdown, maxSlowdown)
		expectSlowdown(t, "1 s after that delay", runIntervals(s, time.Second, true, fixLatency(baseline)), 1, 1.3)
	}
}

func TestDelayFromElasticWorkNeverBecomesTheBaseline(t *testing.T) {
	s := newSchedulerWithBaseline(testBaseline)
	getLatency := func(slowdown float64) time.Duration {
		return testBaseline + time.Duration(float64(20*time.Millisecond)/slowdown)
	}
	expectSlowdown(t, "after an hour", runIntervals(s, time.Hour, true, getLatency), 2.7, 2.8)
}

func TestDelayFromAnotherCauseDoesNotSuppressElasticWorkForever(t *testing.T) {
	s := newSchedulerWithBaseline(testBaseline)
	delayed := fixLatency(10 * testBaseline)
	expectSlowdown(t, "after 1 s", runIntervals(s, time.Second, true, delayed), maxSlowdown, maxSlowdown)
	expectSlowdown(t, "after 10 s", runIntervals(s, 9*time.Second, true, delayed), 3, 5)
	runIntervals(s, time.Minute, true, fixLatency(testBaseline))
	expectSlowdown(t, "after 1 s of the next delay", runIntervals(s, time.Second, true, delayed), maxSlowdown, maxSlowdown)
}

func TestElasticWorkSlowsForLateFlushAndForProcessorWait(t *testing.T) {
	s := New()
	s.EndInterval(NodeState{IsFlushBehind: true})
	processors, disks := s.GetSlowdowns()
	expectSlowdown(t, "processors behind a flush", processors, maxSlowdown, maxSlowdown)
	expectSlowdown(t, "disks behind a flush", disks, 1, 1)
	s.EndInterval(NodeState{})
	processors, _ = s.GetSlowdowns()
	expectSlowdown(t, "processors after the flush", processors, 1, 1)
	for range 50 {
		s.EndInterval(NodeState{ProcessorWait: 2 * minHalvingDelay})
	}
	expectSlowdown(t, "without writes", s.writeGovernor.getSlowdown(), 3.9, 4.1)
}

func TestDiskIdlesBetweenElasticOperationsWhileUsersAreDelayed(t *testing.T) {
	const operationCount, operationDuration = 100, 10 * time.Millisecond
	for name, test := range map[string]struct {
		class            Class
		latency          time.Duration
		expectedInterval time.Duration
	}{
		"repair beside punctual users": {ClassRepair, testBaseline, operationDuration},
		"repair beside delayed users":  {ClassRepair, time.Second, operationDuration * (maxSlowdown - 1) / 2},
		"packing beside delayed users": {ClassIngest, time.Second, operationDuration},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newSchedulerWithBaseline(testBaseline)
			runIntervals(s, time.Second, true, fixLatency(test.latency))
			disk, start := s.NewDisk(), time.Now()
			for range operationCount {
				credit, err := disk.Acquire(WithClass(t.Context(), test.class), minWindow)
				require.NoError(t, err)
				time.Sleep(operationDuration)
				credit.Release(nil)
			}
			if interval := time.Since(start) / operationCount; (interval - test.expectedInterval).Abs() > test.expectedInterval/10 {
				t.Errorf("%s: the operations were %v apart, expected %v", name, interval, test.expectedInterval)
			}
		})
	}
}
