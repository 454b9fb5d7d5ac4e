package coordinator

import (
	"context"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/admission/wait"
)

const (
	runQueueInterval = 500 * time.Millisecond
	// minRunTime is the least processor time in one runQueueInterval that yields a measurement.
	minRunTime = runQueueInterval / 10
)

// runQueueMeter measures multiraft.Latencies.RunQueueWait.
type runQueueMeter struct{ latest atomic.Int64 }

func (m *runQueueMeter) getWait() time.Duration { return time.Duration(m.latest.Load()) }

// run measures until ctx ends. threads is Options.ThreadDirectory.
func (m *runQueueMeter) run(ctx context.Context, threads fs.FS) {
	for previousRunTime, previousWaitTime := readThreadTimes(threads); wait.Sleep(ctx, runQueueInterval) == nil; {
		runTime, waitTime := readThreadTimes(threads)
		if elapsed := runTime - previousRunTime; elapsed < minRunTime {
			m.latest.Store(0)
		} else {
			m.latest.Store(int64(waitTime-previousWaitTime) / elapsed.Milliseconds())
		}
		previousRunTime, previousWaitTime = runTime, waitTime
	}
}

// readThreadTimes returns how long the threads have run, and waited for a processor. Both are zero without Linux's schedstat files.
func readThreadTimes(threads fs.FS) (runTime, waitTime time.Duration) {
	entries, _ := fs.ReadDir(threads, ".")
	for _, entry := range entries {
		var threadRunTime, threadWaitTime time.Duration
		line, _ := fs.ReadFile(threads, entry.Name()+"/schedstat") // The thread may have exited.
		if _, err := fmt.Sscan(string(line), &threadRunTime, &threadWaitTime); err == nil {
			runTime, waitTime = runTime+threadRunTime, waitTime+threadWaitTime
		}
	}
	return runTime, waitTime
}
