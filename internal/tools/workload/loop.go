package workload

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxInFlightCount bounds the goroutines and connections of an open loop. Later
// requests wait, and the wait counts as latency.
const maxInFlightCount = 8192

// RunOpenLoop calls draw rate times a second until ctx ends, and passes each
// request that it yields to execute at its scheduled time, however many earlier
// ones are still in flight. It returns when all have finished.
func (d *Driver) RunOpenLoop(ctx context.Context, rate float64, draw func() (Request, bool), execute func(Request)) {
	var workers sync.WaitGroup
	defer workers.Wait()
	requests := make(chan Request)
	defer close(requests)
	// Requests that were due before ctx ended are still sent: dropping them would hide the worst latencies.
	var stopTime atomic.Int64
	stopTime.Store(math.MaxInt64)
	context.AfterFunc(ctx, func() { stopTime.Store(int64(d.history.GetTime())) })
	origin, workerCount := d.history.GetTime(), 0
	for slot := 1; ; slot++ {
		request, ok := draw()
		if !ok {
			continue
		}
		request.ScheduledTime = origin + time.Duration(float64(slot)/rate*float64(time.Second))
		time.Sleep(request.ScheduledTime - d.history.GetTime())
		if int64(request.ScheduledTime) > stopTime.Load() {
			return
		}
		select {
		case requests <- request:
			continue
		default:
		}
		if workerCount < maxInFlightCount {
			workerCount++
			workers.Go(func() {
				for next, ok := request, true; ok; next, ok = <-requests {
					execute(next)
				}
			})
		} else {
			requests <- request
		}
	}
}

// RunClosedLoop passes the requests that next yields to execute, concurrency at
// a time, until next reports the end or execute fails. Calls of next are serialized.
func RunClosedLoop(ctx context.Context, concurrency int, next func() (Request, bool), execute func(Request) error) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for range concurrency {
		group.Go(func() error {
			for ctx.Err() == nil {
				mutex.Lock()
				request, ok := next()
				mutex.Unlock()
				if !ok {
					return nil
				}
				if err := execute(request); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// EnumerateKeys returns a source for RunClosedLoop that yields an upload of each of count keys.
func EnumerateKeys(first uint32, count int) func() (Request, bool) {
	index := -1
	return func() (Request, bool) {
		index++
		return Request{Key: first + uint32(index), Node: index}, index < count
	}
}
