package s3bench

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/tools/latency"
)

// objectSet is the objects of one size, which are numbered from zero.
type objectSet struct {
	options        *Options
	clients        []*client
	size           int64
	maxObjectCount int
}

// timeOperations uploads the objects, times the selected operations on them, and deletes them.
func (s *objectSet) timeOperations(ctx context.Context) []Result {
	for _, c := range s.clients {
		c.size = s.size
	}
	var (
		mutex         sync.Mutex
		storedNumbers []int
	)
	recordedPut := putOperation
	recordedPut.send = func(c *client, number int) error {
		err := c.putObject(number)
		if err == nil {
			mutex.Lock()
			storedNumbers = append(storedNumbers, number)
			mutex.Unlock()
		}
		return err
	}
	result, objectCount := s.timeOperation(ctx, recordedPut, s.maxObjectCount)
	results, copyCount, multipartCount, deletedCount := []Result{result}, 0, 0, 0
	for _, c := range s.clients {
		c.storedNumbers = storedNumbers
	}
	for _, current := range laterOperations {
		if ctx.Err() != nil || len(storedNumbers) == 0 || !slices.Contains(s.options.Operations, current.name) {
			continue
		}
		switch current.name {
		case copyOperation.name:
			result, copyCount = s.timeOperation(ctx, current, s.maxObjectCount)
		case multipartOperation.name:
			result, multipartCount = s.timeOperation(ctx, current, s.maxObjectCount)
		case deleteOperation.name:
			result, deletedCount = s.timeOperation(ctx, current, objectCount)
		default:
			result, _ = s.timeOperation(ctx, current, math.MaxInt)
		}
		results = append(results, result)
	}
	if s.options.IsVersioned { // Run deletes the versions.
		return results
	}
	cleanup := context.WithoutCancel(ctx)
	s.runRequests(cleanup, deleteOperation, deletedCount, objectCount)
	s.runRequests(cleanup, newCleanup("copies"), 0, copyCount)
	s.runRequests(cleanup, newCleanup("multipart"), 0, multipartCount)
	return results
}

func (s *objectSet) timeOperation(ctx context.Context, current operation, limit int) (Result, int) {
	ctx, cancel := context.WithTimeout(ctx, s.options.Duration)
	defer cancel()
	return s.runRequests(ctx, current, 0, limit)
}

// runRequests sends the requests numbered from first until limit or the end of ctx. It also returns how many it sent.
func (s *objectSet) runRequests(ctx context.Context, current operation, first, limit int) (Result, int) {
	result := Result{Operation: current.name, Size: s.size, Concurrency: len(s.clients)}
	var (
		next      atomic.Int64
		mutex     sync.Mutex
		latencies latency.Histogram
		clients   sync.WaitGroup
	)
	next.Store(int64(first))
	startedAt := time.Now()
	for _, c := range s.clients {
		clients.Go(func() {
			// Every client sends at least one request, however short the duration.
			for isFirst := true; isFirst || ctx.Err() == nil; isFirst = false {
				number := int(next.Add(1) - 1)
				if number >= limit {
					return
				}
				sentAt := time.Now()
				err := current.send(c, number)
				elapsed := time.Since(sentAt)
				mutex.Lock()
				if err == nil {
					latencies.Record(elapsed)
				} else if result.FailedCount++; result.FirstFailure == "" {
					result.FirstFailure = err.Error()
				}
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	result.Latency = latencies.Summarize()
	result.RequestsPerSecond = float64(result.Latency.Count) / time.Since(startedAt).Seconds()
	if current.movesBody {
		result.MegabytesPerSecond = result.RequestsPerSecond * float64(s.size) / 1e6
	}
	return result, int(result.Latency.Count) + result.FailedCount
}
