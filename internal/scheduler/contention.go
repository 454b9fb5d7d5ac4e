package scheduler

import (
	"runtime"
	"sync/atomic"
	"time"
)

// These constants come from the measurements in journal/processor-contention.md.
const (
	// uncontendedDelay bounds the mean duration of a yield while a processor is free. It covers waking a thread.
	uncontendedDelay = SliceDuration / 10
	// One sample moves the mean by less than uncontendedDelay, so a single stall is not contention.
	maxDelaySample, delaySampleCount = 2 * SliceDuration, 32

	// A contended node waits this many passes through its run queue between two group commits.
	passesPerCommit = 64
	// Larger batches lengthen the run queue themselves, so a long interval would sustain its own cause.
	maxCommitInterval = 3 * SliceDuration
)

// runQueueMeter estimates how long a runnable goroutine waits for a processor. That delay rises whether the
// node's own load, a CPU quota or another tenant takes the processors. It is safe for concurrent use.
type runQueueMeter struct {
	meanDelay atomic.Int64 // A time.Duration.
}

// yieldProcessor passes through the run queue once, which is one sample.
func (m *runQueueMeter) yieldProcessor() {
	start := time.Now()
	runtime.Gosched()
	m.addSample(time.Since(start))
}

func (m *runQueueMeter) addSample(delay time.Duration) {
	m.meanDelay.Add((int64(min(delay, maxDelaySample)) - m.meanDelay.Load()) / delaySampleCount)
}

// getContention returns the part of the mean delay that exceeds uncontendedDelay.
func (m *runQueueMeter) getContention() time.Duration {
	return max(0, time.Duration(m.meanDelay.Load())-uncontendedDelay)
}

// IsContended reports whether the node's goroutines queue for processors. Larger batches then lower
// the latency, because they save more processor time than they wait.
func (s *Scheduler) IsContended() bool { return s.processors.runQueue.getContention() > 0 }

// MeasureCommitInterval yields the processor once, and returns the shortest time
// between the starts of two group commits. That is zero unless IsContended.
func (s *Scheduler) MeasureCommitInterval() time.Duration {
	s.processors.runQueue.yieldProcessor()
	return min(passesPerCommit*s.processors.runQueue.getContention(), maxCommitInterval)
}
