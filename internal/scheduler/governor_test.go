package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

const testInterval, testBaseline = 100 * time.Millisecond, 4 * time.Millisecond

// runIntervals reports, for duration, the commit latency that getLatency returns for the current slowdown. It returns the last slowdown.
func runIntervals(s *Scheduler, duration time.Duration, hasElasticWork bool, getLatency func(slowdown float64) time.Duration) float64 {
	for range duration / testInterval {
		if hasElasticWork {
			s.writeGovernor.addElasticCost(testInterval / maxSlowdown)
		}
		s.ObserveCommitLatency(getLatency(s.writeGovernor.getSlowdown()))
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
		expectSlowdown(t, "after 0.6 s of a long delay", runIntervals(s, 6*testInterval, true, fixLatency(25*baseline)), maxSlowdown, maxSlowdown)
		expectSlowdown(t, "1 s after that delay", runIntervals(s, time.Second, true, fixLatency(baseline)), 1, 1.3)
	}
}

func TestDelayFromElasticWorkNeverBecomesTheBaseline(t *testing.T) {
	s := newSchedulerWithBaseline(testBaseline)
	getLatency := func(slowdown float64) time.Duration {
		return testBaseline + time.Duration(float64(7500*time.Microsecond)/slowdown)
	}
	expectSlowdown(t, "after an hour", runIntervals(s, time.Hour, true, getLatency), 2.9, 3.1)
}

func TestDelayFromAnotherCauseDoesNotSuppressElasticWorkForever(t *testing.T) {
	s := newSchedulerWithBaseline(testBaseline)
	delayed := fixLatency(15 * testBaseline)
	expectSlowdown(t, "after 1 s", runIntervals(s, time.Second, true, delayed), maxSlowdown, maxSlowdown)
	expectSlowdown(t, "after 12 s", runIntervals(s, 11*time.Second, true, delayed), 3, 5)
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
	for range minBaselineSampleCount {
		s.EndInterval(NodeState{})
	}
	for range 50 {
		s.applyGovernor.addElasticCost(maxBaselineCost)
		s.EndInterval(NodeState{ProcessorWait: 2 * minReferenceLatency})
	}
	processors, _ = s.GetSlowdowns()
	expectSlowdown(t, "without writes", processors, 2.9, 3.1)
}

func TestStallsOfTheMachineDoNotSlowElasticWork(t *testing.T) {
	s := newSchedulerWithBaseline(testBaseline)
	for range 20 {
		expectSlowdown(t, "after a stall of 0.2 s", runIntervals(s, 2*testInterval, true, fixLatency(50*testBaseline)), 1, 1.05)
		expectSlowdown(t, "between the stalls", runIntervals(s, 8*testInterval, true, fixLatency(testBaseline)), 1, 1.05)
	}
}

func TestEachLatencySlowsOnlyTheWorkThatCausesIt(t *testing.T) {
	const delay = 2 * minReferenceLatency
	for name, test := range map[string]struct {
		applyDelay, commitDelay, syncDelay time.Duration
		isProcessorSlowed, isDiskSlowed    bool
	}{
		"apply":  {applyDelay: delay, isProcessorSlowed: true},
		"commit": {commitDelay: delay, isDiskSlowed: true},
		"sync":   {syncDelay: delay, isDiskSlowed: true},
	} {
		s := New()
		for index := range 110 {
			current := test
			if index < 100 {
				current.applyDelay, current.commitDelay, current.syncDelay = 0, 0, 0
			}
			s.ObserveApplyLatency(time.Millisecond+current.applyDelay, 1)
			s.ObserveCommitLatency(testBaseline + current.commitDelay)
			s.ObserveSyncLatency(time.Millisecond + current.syncDelay)
			s.EndInterval(NodeState{})
		}
		if processors, disks := s.GetSlowdowns(); (processors > 2) != test.isProcessorSlowed || (disks > 2) != test.isDiskSlowed {
			t.Errorf("a delay of the %s: the slowdown is %.2f for the processors and %.2f for the disks, expected %+v", name, processors, disks, test)
		}
	}
}

func TestSlowdownOutlastsAStallWithoutSamplesButNotTheUsers(t *testing.T) {
	s := newSchedulerWithBaseline(testBaseline)
	runIntervals(s, time.Second, true, fixLatency(time.Second))
	endIntervals := func(count int) float64 {
		for range count {
			s.EndInterval(NodeState{})
		}
		return s.writeGovernor.getSlowdown()
	}
	expectSlowdown(t, "after 1 s without samples", endIntervals(maxIdleIntervalCount), maxSlowdown, maxSlowdown)
	expectSlowdown(t, "after 4 s without samples", endIntervals(30), 1, 1.05)
}

func TestOnlyElasticOperationsShrinkWhileSyncsAreDelayed(t *testing.T) {
	const size = 8 * minWindow
	s := newSchedulerWithBaseline(testBaseline)
	disk := s.NewDisk()
	expectSize := func(situation string, class Class, lowest, highest int64) {
		t.Helper()
		if limit := disk.LimitOperationSize(WithClass(t.Context(), class), size); limit < lowest || limit > highest {
			t.Errorf("%s: an operation of class %v has %d bytes, expected %d to %d", situation, class, limit, lowest, highest)
		}
	}
	runSyncs := func(count int, latency time.Duration) {
		for range count {
			s.ObserveSyncLatency(latency)
			s.EndInterval(NodeState{})
		}
	}
	runSyncs(100, time.Millisecond)
	expectSize("at the baseline", ClassRepair, size*9/10, size)
	runSyncs(filterIntervalCount, time.Millisecond+minReferenceLatency)
	expectSize("beside delayed syncs", ClassRepair, 1, minWindow)
	expectSize("beside delayed syncs", ClassIngest, size, size)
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

func TestWholeWriteLatencySlowsOnlyADrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		runWrites := func(duration, latency time.Duration, isDraining bool) float64 {
			for range duration / testInterval {
				if s.ObserveUserRequest(); isDraining {
					s.ObserveDrain()
				}
				s.ObserveWriteLatency(latency, 1)
				time.Sleep(testInterval)
				s.EndInterval(NodeState{})
			}
			processors, _ := s.GetSlowdowns()
			return processors
		}
		const baseline = minReferenceLatency
		runWrites(10*time.Second, baseline, false)
		expectSlowdown(t, "without a drain", runWrites(time.Second, 5*baseline, false), 1, 1)
		expectSlowdown(t, "reported before the first offer", s.GetReportedSlowdown(), 5, 7)
		runWrites(10*time.Second, baseline, false)
		expectSlowdown(t, "after an hour of a drain", runWrites(time.Hour, 5*baseline, true), 6.8, 7.1)
		expectSlowdown(t, "1 s after the delay", runWrites(time.Second, baseline, true), 3, 6)
		expectSlowdown(t, "6 s after the delay", runWrites(5*time.Second, baseline, true), 1, 1.1)
		expectSlowdown(t, "after 30 s of a delay from another cause", runWrites(30*time.Second, 100*baseline, true), lastingDrainSlowdown-1, lastingDrainSlowdown+1)
		time.Sleep(userIdleTimeout)
		expectSlowdown(t, "reported without users", s.GetReportedSlowdown(), 0, 0)
	})
}
