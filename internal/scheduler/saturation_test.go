package scheduler

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

const (
	// stolenMachineLoad has one thread on every core, however much of their time the host takes.
	stolenMachineLoad, saturatedMachineLoad = 1, 3
	testOperationCount                      = 1000
)

func expectElapsed(t *testing.T, situation string, start time.Time, expected time.Duration) {
	t.Helper()
	if elapsed := time.Since(start); (elapsed - expected).Abs() > expected/10 {
		t.Errorf("%s: took %v, expected %v", situation, elapsed, expected)
	}
}

func TestBatchesWaitOnlyOnASaturatedMachine(t *testing.T) {
	for name, test := range map[string]struct {
		class    Class
		load     float64
		slowdown int
	}{
		"drain on a stolen machine":     {ClassDrain, stolenMachineLoad, 0},
		"drain on a saturated machine":  {ClassDrain, saturatedMachineLoad, maxBatchSlowdown},
		"ingest on a saturated machine": {ClassIngest, saturatedMachineLoad, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, start := New(), time.Now()
			s.saturation.observeLoad(test.load)
			for range testOperationCount {
				require.NoError(t, s.AdmitBatch(WithClass(t.Context(), test.class)))
			}
			expectElapsed(t, name, start, testOperationCount*SliceDuration*time.Duration(2*test.slowdown)/time.Duration(getThreadCount()))
		})
	}
}

func TestSaturationBoundsTheGovernorUntilItEnds(t *testing.T) {
	s := newSchedulerWithBaseline(testBaseline)
	runIntervals(s, time.Second, true, fixLatency(time.Second))
	s.saturation.observeLoad(saturatedMachineLoad)
	processors, _ := s.GetSlowdowns()
	expectSlowdown(t, "on a saturated machine", processors, lastingSlowdown, lastingSlowdown)
	for range 4 * loadSampleCount {
		s.saturation.observeLoad(stolenMachineLoad)
	}
	_, disks := s.GetSlowdowns()
	expectSlowdown(t, "the disks after the saturation", disks, maxSlowdown, maxSlowdown)
}
