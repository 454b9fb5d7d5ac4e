package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
)

const (
	contentionSampleInterval = 50 * time.Millisecond
	// threadRestoreDelay is the time without contention after which a node gets all its threads back.
	threadRestoreDelay = time.Second
)

// MonitorContention samples the process's run-queue delay while the node has no users, until ctx ends.
// It halves GOMAXPROCS under contention, so a process may run it only once. It has no effect without Linux's /proc.
func (s *Scheduler) MonitorContention(ctx context.Context) {
	defer restoreThreads()
	var sampler processorSampler
	for restoreAt := time.Now(); ctx.Err() == nil; _ = wait.Sleep(ctx, contentionSampleInterval) {
		if s.HasUsers() {
			sampler, restoreAt = processorSampler{}, time.Now()
			s.contention.reset()
		} else {
			s.contention.observeSample(sampler.readSample())
		}
		if s.IsContended() {
			restoreAt = time.Now().Add(threadRestoreDelay)
		}
		if time.Now().Before(restoreAt) {
			halveThreads()
		} else {
			restoreThreads()
		}
	}
}

// processorSampler turns the kernel's counters into samples. The zero value has read none.
type processorSampler struct {
	threads               map[string]processorSample // By thread ID, since each thread's start.
	busyTicks, totalTicks uint64
}

// readSample describes the time since the previous call. The first call, and one that cannot read the counters, return no wait.
func (p *processorSampler) readSample() (sample processorSample) {
	entries, _ := os.ReadDir("/proc/self/task")
	threads := make(map[string]processorSample, len(entries))
	for _, entry := range entries {
		var current processorSample
		content, _ := os.ReadFile("/proc/self/task/" + entry.Name() + "/schedstat")
		if _, err := fmt.Sscan(string(content), &current.runTime, &current.waitTime); err != nil {
			continue // The thread has ended.
		}
		threads[entry.Name()] = current
		if previous, found := p.threads[entry.Name()]; found {
			sample.runTime += max(current.runTime-previous.runTime, 0)
			sample.waitTime += max(current.waitTime-previous.waitTime, 0)
		}
	}
	busyTicks, totalTicks := readMachineTicks()
	if totalTicks > p.totalTicks && busyTicks >= p.busyTicks {
		sample.busyShare = float64(busyTicks-p.busyTicks) / float64(totalTicks-p.totalTicks)
	}
	*p = processorSampler{threads: threads, busyTicks: busyTicks, totalTicks: totalTicks}
	return sample
}

// readMachineTicks returns the busy and total time of all cores, or zeros on an error. It parses only the first line of /proc/stat.
func readMachineTicks() (busyTicks, totalTicks uint64) {
	var user, nice, system, idle, ioWait, interrupts, softInterrupts, stolen uint64
	content, _ := os.ReadFile("/proc/stat")
	if _, err := fmt.Sscanf(string(content), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &ioWait, &interrupts, &softInterrupts, &stolen); err != nil {
		return 0, 0
	}
	busyTicks = user + nice + system + interrupts + softInterrupts
	return busyTicks, busyTicks + idle + ioWait + stolen
}

// fullThreadCount is the former GOMAXPROCS while that is halved, and zero otherwise.
var fullThreadCount atomic.Int64

// getThreadCount returns GOMAXPROCS without the effect of MonitorContention.
func getThreadCount() int { return cmp.Or(int(fullThreadCount.Load()), runtime.GOMAXPROCS(0)) }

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
