package scheduler

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

var (
	saturatedSample = processorSample{runTime: 20 * time.Millisecond, waitTime: 50 * time.Millisecond, busyShare: 0.9}
	// stolenSample has the same wait on a machine whose other cores are idle or stolen.
	stolenSample = processorSample{runTime: 20 * time.Millisecond, waitTime: 50 * time.Millisecond, busyShare: 0.45}
	// reservedSample is that of a process with its own cores on a saturated machine.
	reservedSample = processorSample{runTime: 100 * time.Millisecond, waitTime: time.Millisecond, busyShare: 1}
)

func TestBatchesWaitOnlyWhileThreadsWaitForBusyCores(t *testing.T) {
	const batchCount = 1000
	for name, test := range map[string]struct {
		class    Class
		sample   processorSample
		slowdown int
	}{
		"drain on a stolen machine":          {ClassDrain, stolenSample, 0},
		"drain on reserved cores":            {ClassDrain, reservedSample, 0},
		"drain on a saturated machine":       {ClassDrain, saturatedSample, maxContentionSlowdown},
		"corrections on a saturated machine": {ClassRepair, saturatedSample, 0},
		"ingest on a saturated machine":      {ClassIngest, saturatedSample, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, start := New(), time.Now()
			s.contention.observeSample(test.sample)
			for range batchCount {
				require.NoError(t, s.AdmitBatch(WithClass(t.Context(), test.class)))
			}
			expected := batchCount * SliceDuration * time.Duration(2*test.slowdown) / time.Duration(getThreadCount())
			if elapsed := time.Since(start); (elapsed - expected).Abs() > expected/10 {
				t.Errorf("%s: the batches took %v, expected %v", name, elapsed, expected)
			}
		})
	}
}

func TestContentionEndsWithTheWait(t *testing.T) {
	s := New()
	if s.contention.observeSample(saturatedSample); !s.IsContended() {
		t.Error("IsContended is false after saturatedSample")
	}
	for range contentionSampleCount {
		s.contention.observeSample(stolenSample)
	}
	if s.IsContended() {
		t.Errorf("IsContended is true after %d times stolenSample", contentionSampleCount)
	}
}

func TestSamplerReadsTheKernelsCounters(t *testing.T) {
	var sampler processorSampler
	if sample := sampler.readSample(); sample.runTime != 0 || sample.waitTime != 0 {
		t.Errorf("the first sample is %+v, expected no times", sample)
	}
	if len(sampler.threads) == 0 {
		t.Skip("the kernel has no /proc/self/task/*/schedstat")
	}
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		if sample := sampler.readSample(); sample.runTime > 0 && sample.busyShare > 0 && sample.busyShare <= 1 {
			return
		}
	}
	t.Error("no sample of a busy thread has a runTime and a busyShare")
}

func TestHalvedThreadsAreRestored(t *testing.T) {
	threadCount := runtime.GOMAXPROCS(0)
	halveThreads()
	halveThreads()
	if actual := runtime.GOMAXPROCS(0); actual != max(threadCount/2, 1) || getThreadCount() != threadCount {
		t.Errorf("GOMAXPROCS is %d and getThreadCount is %d, expected half and all of %d", actual, getThreadCount(), threadCount)
	}
	if restoreThreads(); runtime.GOMAXPROCS(0) != threadCount {
		t.Errorf("GOMAXPROCS is %d after restoreThreads, expected %d", runtime.GOMAXPROCS(0), threadCount)
	}
}
