package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/epochstore/epochstore/internal/base/wait"
)

const (
	loadSampleInterval = 50 * time.Millisecond
	// threadRestoreDelay is the time without saturation after which a node without users gets all its threads back.
	threadRestoreDelay = time.Second
)

// fullThreadCount is the former GOMAXPROCS while that is halved, and zero otherwise.
var fullThreadCount atomic.Int64

// getThreadCount returns GOMAXPROCS without the effect of WatchMachine.
func getThreadCount() int { return cmp.Or(int(fullThreadCount.Load()), runtime.GOMAXPROCS(0)) }

// WatchMachine samples the kernel's run queues until ctx ends. While the machine is saturated and the node has no users,
// it halves GOMAXPROCS, so a process may run it only once. It returns at once on a system without /proc.
func (s *Scheduler) WatchMachine(ctx context.Context) {
	coreCount := countMachineCores()
	if coreCount == 0 {
		return
	}
	defer restoreThreads()
	for restoreAt := time.Now(); ctx.Err() == nil; _ = wait.Sleep(ctx, loadSampleInterval) {
		// The node's own threads and this goroutine do not count, so a node alone on its machine runs at full speed.
		s.saturation.observeLoad(float64(max(countRunnableThreads()-getThreadCount()-1, 0)) / float64(coreCount))
		if s.saturation.isSaturated() {
			restoreAt = time.Now().Add(threadRestoreDelay)
		}
		if time.Now().Before(restoreAt) && !s.hasUsers() {
			halveThreads()
		} else {
			restoreThreads()
		}
	}
}

// countMachineCores includes the cores outside the process's affinity, as countRunnableThreads does. It returns zero on an error.
func countMachineCores() int {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, err := files.Stat()
	if err != nil {
		return 0
	}
	return len(statistics.CPU)
}

// countRunnableThreads returns zero on an error. It reads /proc/loadavg, which costs less than /proc/stat.
func countRunnableThreads() (threadCount int) {
	content, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(content), "%f %f %f %d/", &average, &average, &average, &threadCount)
	return threadCount
}

func halveThreads() {
	if threadCount := runtime.GOMAXPROCS(0); fullThreadCount.CompareAndSwap(0, int64(threadCount)) {
		runtime.GOMAXPROCS(max(threadCount/2, 1))
	}
}

func restoreThreads() {
	threadCount := fullThreadCount.Load()
	switch {
	case threadCount == 0:
		return
	case os.Getenv("GOMAXPROCS") == "":
		runtime.SetDefaultGOMAXPROCS() // The runtime follows changes of a CPU quota again.
	default:
		runtime.GOMAXPROCS(int(threadCount))
	}
	fullThreadCount.Store(0)
}
